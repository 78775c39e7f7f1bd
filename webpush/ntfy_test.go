package webpush

import (
	"io"
	"net/http"
	"testing"

	"kestrel.example/skein/internal/proto/push"
	"kestrel.example/skein/internal/unmet"
)

func TestAnEndpointGivesNtfyNoOrdersAndKeepsItsQueryElsewhere(t *testing.T) {
	for query, atNtfy := range map[string]string{"up=1": "up=1", "t=abc": "", "up=1&title=hi&X-Click=a": "up=1", "%65mail=a&auth=b": "auth=b", "up=1;t=hi": ""} {
		for health, want := range map[string]string{`{"healthy":true}` + "\n": atNtfy, "no such page": query} {
			posted := make(chan string, 1)
			_, post := serve(t, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/v1/health" {
					_, _ = io.WriteString(w, health)
				} else {
					posted <- r.URL.RawQuery
				}
			})
			if result := post("/bob?"+query, nil); result.Outcome != push.Sent {
				t.Fatal(result)
			}
			if got := <-posted; got != want {
				t.Errorf("where the health is %q, %q goes as %q", health, query, got)
			}
		}
	}
}

func TestAGatewayThatDropsOtherRequestsGetsItsPushes(t *testing.T) {
	_, post := serve(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost || r.URL.RawQuery != "t=abc" && r.URL.RawQuery != "up=1" {
			panic(http.ErrAbortHandler)
		}
	})
	for _, query := range []string{"up=1&title=hi", "t=abc"} {
		if result := post("/bob?"+query, nil); result.Outcome != push.Sent {
			t.Error(query, result)
		}
	}
}

// A keeper cannot tell a device's topic from the operator's.
func TestNothingIsPostedToTheOperatorsOwnTopic(t *testing.T) {
	_, post := serve(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"healthy":true}`) })
	sent := post("/alerts", nil).Outcome == push.Sent
	unmet.Bound(t, !sent, "a member's endpoint gets ciphertext posted to the topic alerts: %v, want false", sent)
}
