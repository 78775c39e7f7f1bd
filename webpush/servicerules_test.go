package webpush

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/feed/push"
)

func serviceAt(t *testing.T, address string) *Gateway {
	private, _, _ := NewVAPIDKey()
	vapid, _ := NewVAPID(private, "mailto:ops@example.org")
	g, err := NewService(address, vapid)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func TestAServiceGetsATopicOnlyWithARepeatAndIsSparedAfterA429(t *testing.T) {
	topics := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		topics <- r.Header.Get("Topic")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	defer server.Close()
	own, _ := NewGateway(server.URL, "")
	service := serviceAt(t, server.URL)
	for _, c := range []struct {
		gateway      *Gateway
		again, topic bool
		wait         time.Duration
	}{{service, false, false, time.Minute}, {service, true, true, time.Minute}, {own, false, true, 0}} {
		result := c.gateway.Post(push.Push{Target: target(server.URL + "/bob"), First: !c.again})
		if topic := <-topics; (topic != "") != c.topic || result.Wait != c.wait {
			t.Errorf("a service: %v, a repeat: %v: the topic is %q, and the wait %v", c.gateway.service, c.again, topic, result.Wait)
		}
	}
}

// Nothing is sent here.
func TestAHostThatDoesNotAnswerChangesNoOtherHostsRoute(t *testing.T) {
	var r routes
	r.note("web", false, false)
	r.note("web", r.proxied("web"), true)
	for i := range 2 * maxHosts {
		dead := strings.Repeat("x", 1+i)
		r.note(dead, r.proxied(dead), false)
		if !r.proxied("web") || !r.proxied("new") || r.proxied(dead) || len(r.byHost) > maxHosts {
			t.Fatalf("after %d dead hosts, of which %d are remembered, a route is wrong", i+1, len(r.byHost))
		}
	}
}
