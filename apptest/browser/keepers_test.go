package browser

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	. "kestrel.example/skein/internal/nodetest"
)

func TestBanningTheFleetTakesAWarningAndTakesBackTheMarkForKept(t *testing.T) {
	t.Parallel()
	b, invite := moderatorsTab(t, StartFleet(t, "").Pass)
	bob := Join(t, invite)
	Eventually(t, "the fleet", func() bool { return bob.Status().Fleet.List > 0 })
	fleet := fmt.Sprintf("#member-list [title='%v']", bob.Status().Fleet.Key)
	b.say("hello")
	b.shows("#log .tick", "✓✓✓")
	b.shows("#neighbours .who", "Keeper")

	b.click("#members")
	b.shows(fleet+" .who", "Fleet of keepers")
	b.click(fleet + " button")
	equal(t, b.texts("#fleet-warning"), "")
	b.write("#role-dialog select", "Banned")
	b.shows("#fleet-warning", "nothing stores messages")
	b.click("#role-dialog .primary")
	Eventually(t, "the mark to go back", func() bool { return b.texts("#log .tick") == "✓✓" })

	b.click("#members")
	b.shows(fleet+" :is(.who, .role)", "Fleet of keepers|banned")
}

func TestTheMarksOfAScreenfulTakeOneRequest(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	n := startNode(t, ann)
	path := "/v1/channels/" + ann.ID().String()
	for i := range 100 {
		n.call("POST "+path+"/messages", post("Bob", fmt.Sprint(i)))
	}
	Eventually(t, "the confirmations", func() bool { return n.call("GET "+path, "")["outbox"] == 0.0 })
	var single atomic.Int32
	b := openTab(t, n.tunnel(func(r *http.Response) error {
		if strings.HasPrefix(r.Request.URL.Path, path+"/messages/") {
			single.Add(1)
		}
		return nil
	}))
	Eventually(t, "the marks", func() bool { return b.count("#log .tick.confirmed") == 100 })
	if asked := single.Load(); asked > 5 {
		t.Errorf("the page has asked about %d single messages", asked)
	}
}

func TestSilentKeepersAreNotTakenForBlockedUDP(t *testing.T) {
	t.Parallel()
	link, _ := startNode(t, Found(t)).withStatus(`{"way": {"state": "blocked", "error": "dial tcp: refused"}, "fleet": {"key": "ab", "error": ""}}`)
	b := openTab(t, link)
	b.shows("#troubles", "The keepers do not answer.")
	equal(t, b.texts("#troubles"), "The keepers do not answer.")
}

func TestACatchUpFromKeepersIsNotShownAsOffline(t *testing.T) {
	t.Parallel()
	link, fields := startNode(t, Found(t)).withStatus(`{"online": true, "synced": false, "catching_up": true, "behind": 180000,
		"neighbours": [{"key": "abcdef", "addr": "192.0.2.1:1", "rtt_ms": 90, "keeper": true, "linked": false}]}`)
	b := openTab(t, link)
	b.shows("#state, #neighbours .who", "catching up, 180,000 behind|Keeper")
	fields.Store(`{"online": false, "synced": false, "neighbours": []}`)
	b.shows("#state", "no other member in reach")
}
