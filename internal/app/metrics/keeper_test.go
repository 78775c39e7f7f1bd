package metrics

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/base/latency"
	. "kestrel.example/skein/internal/nodetest"
)

// workedFleet returns what the three keepers serve, once they have kept a message, pushed it, and given it to a phone that woke.
func workedFleet(t *testing.T) (p KeptPair, texts func() []string) {
	t.Helper()
	gateway, awaitPush := StartGateway(t)
	p = NewKeptPair(t, gateway)
	p.Bob.Node.Wake()
	Check(p.Bob.Subscribe(Context(t), Must(skein.NewPushKey().Subscription(gateway+"/bob"))))
	p.Bob.Node.Sleep()
	Check(p.Ann.WaitKept(Context(t), p.Ann.Say("news")))
	awaitPush()
	p.Ann.Node.Sleep()
	p.Bob.Node.Wake()
	Must(p.Bob.SyncBy(Context(t), skein.ByKeepers))
	return p, func() (texts []string) {
		for _, k := range p.Keepers {
			texts = append(texts, scrape(Keeper(k, nil), ""))
		}
		return texts
	}
}

func TestKeepersTimeWakesSendsCatchUpsAndPushes(t *testing.T) {
	p, texts := workedFleet(t)
	for _, name := range []string{"wake", "send", "catch_up", "push", "queue", "commit"} {
		counted := regexp.MustCompile(`\nskein_keeper_` + name + `_seconds_count [1-9]`)
		Eventually(t, "a time of "+name, func() bool { return counted.MatchString(strings.Join(texts(), "")) })
	}
	has(t, strings.Join(texts(), ""), fmt.Sprintf("skein_keeper_busiest_channel_messages_per_second{channel=%q} ", p.Ann.ID()))
	for _, problem := range Must(promlint.New(strings.NewReader(texts()[0])).Lint()) {
		t.Error(problem)
	}
}

func TestTheDashboardAndTheAlertsNameOnlyMetricsThatAKeeperServes(t *testing.T) {
	_, texts := workedFleet(t)
	served := strings.Join(texts(), "")
	dashboard, alerts := Must(os.ReadFile("../../../deploy/keeper-dashboard.json")), Must(os.ReadFile("../../../deploy/keeper-alerts.yml"))
	if !json.Valid(dashboard) {
		t.Error("the dashboard is not JSON")
	}
	// Of the words in a query, only these have an underscore and are no metric.
	others := map[string]bool{"histogram_quantile": true, "__rate_interval": true, "label_values": true}
	for _, file := range [][]byte{dashboard, alerts} {
		queries := regexp.MustCompile(`(?m)^ *"?(?:expr|query)"?: .*`).FindAllString(string(file), -1)
		if len(queries) < 10 {
			t.Errorf("found only %d queries", len(queries))
		}
		for _, name := range regexp.MustCompile(`\w*_\w+`).FindAllString(strings.Join(queries, "\n"), -1) {
			if !others[name] && !strings.Contains(served, "\n"+name+" ") && !strings.Contains(served, "\n"+name+"{") {
				t.Errorf("no keeper serves %s", name)
			}
		}
	}
}

func TestAHistogramsBucketsAddUp(t *testing.T) {
	var h latency.Histogram
	for _, d := range []time.Duration{0, time.Second, time.Second + 1, time.Minute - 1} {
		h.Observe(d)
	}
	text := scrape(handler(func(out chan<- prometheus.Metric) { out <- histogram("x_seconds", "Some times.", h) }), "")
	has(t, text, `x_seconds_bucket{le="0.00025"} 1`, `x_seconds_bucket{le="0.5"} 1`, `x_seconds_bucket{le="1"} 2`,
		`x_seconds_bucket{le="30"} 3`, `x_seconds_bucket{le="+Inf"} 4`, "x_seconds_sum 62\n")
}
