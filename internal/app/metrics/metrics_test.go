package metrics

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	. "kestrel.example/skein/internal/nodetest"
)

func scrape(h http.Handler, query string) string {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics"+query, nil))
	return w.Body.String()
}

func has(t *testing.T, text string, lines ...string) {
	t.Helper()
	for _, line := range lines {
		if !strings.Contains(text, "\n"+line) {
			t.Errorf("no %q in:\n%s", line, text)
		}
	}
}

func TestChannelsAreAddedUpUnlessAskedFor(t *testing.T) {
	ann := Found(t)
	h := Node(ann.Node)
	one := strings.Count(scrape(h, ""), "\nskein_")
	second := &Member{Channel: Must(ann.Node.Create("second"))}
	ann.Say("one", "two")
	Must(second.Send(Context(t), "", nil))
	Eventually(t, "the logs", func() bool { return ann.End().Index+second.End().Index == 3 })

	has(t, scrape(h, ""), "skein_delivered_total 3\n", "skein_outbox 3\n", "skein_alone 2\n", "skein_build_info{go_version=")
	has(t, scrape(h, "?by=channel"), fmt.Sprintf("skein_delivered_total{channel=%q} 2\n", ann.ID()))
	if two := strings.Count(scrape(h, ""), "\nskein_"); two != one {
		t.Errorf("%d series for one channel, and %d for two", one, two)
	}
	Check(ann.Node.Discard(ann.ID()))
	has(t, scrape(h, ""), "skein_delivered_total 3\n", "skein_outbox 1\n")
}

func TestEachMetricHasItsOwnHelp(t *testing.T) {
	text := scrape(Node(Found(t).Node), "?by=channel")
	for _, problem := range Must(promlint.New(strings.NewReader(text)).Lint()) {
		t.Error(problem)
	}
	names := map[string]string{}
	for _, match := range regexp.MustCompile(`# HELP (skein_\w+) (.*)`).FindAllStringSubmatch(text, -1) {
		if other, ok := names[match[2]]; ok {
			t.Errorf("%s and %s share a help text", other, match[1])
		}
		names[match[2]] = match[1]
	}
	if want := len(socketFigures) + len(nodeFigures) + len(channelFigures); len(names) < want {
		t.Errorf("%d help texts for %d metrics", len(names), want)
	}
}

func TestASilentIntroducerShows(t *testing.T) {
	silent := Must(net.ListenPacket("udp", Loopback))
	defer silent.Close()
	ann := Found(t)
	Check(ann.SetIntroducers(silent.LocalAddr().String()))
	line := fmt.Sprintf("\nskein_introducer_unreachable{introducer=%q} 1\n", silent.LocalAddr())
	Eventually(t, line, func() bool { return strings.Contains(scrape(Node(ann.Node), ""), line) })
}

func TestCountersStartAtZeroAfterARestart(t *testing.T) {
	ann := Found(t)
	ann.Say("one", "two")
	ann.Hear(2)
	ann.Restart()
	h := Node(ann.Node)
	has(t, scrape(h, ""), "skein_delivered_total 0\n")
	ann.Say("three")
	ann.Hear(3)
	has(t, scrape(h, ""), "skein_delivered_total 1\n")
}
