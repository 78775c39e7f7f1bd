package httpapi_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func payload(message any) string {
	return string(Must(base64.StdEncoding.DecodeString(message.(object)["payload"].(string))))
}

func payloads(page object) string {
	var texts []string
	for _, m := range page["messages"].([]any) {
		texts = append(texts, payload(m))
	}
	return strings.Join(texts, " ")
}

func equal(t *testing.T, got, want any) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestEachRouteNeedsTheToken(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	c := serve(t, ann.Node)
	for path, item := range spec().Paths.Map() {
		for method, operation := range item.Operations() {
			if operation.Security != nil { // it needs no token
				continue
			}
			line := strings.NewReplacer("{channel}", ann.ID().String(), "{id}", "1").Replace(method + " " + path)
			for _, header := range []string{"", "Bearer ", "Bearer " + testToken + "x", "Basic " + testToken} {
				equal(t, c.want(401, line, "", "Authorization", header)["code"], "unauthorized")
			}
		}
	}
}

func TestTwoNodesTalk(t *testing.T) {
	t.Parallel()
	ann, bob := serve(t, Open(t, t.TempDir(), skein.Options{})), serve(t, Open(t, t.TempDir(), skein.Options{}))
	channel := "/v1/channels/" + ann.want(201, "POST /v1/channels", `{"name": "lunch", "retain_seconds": 3600}`)["id"].(string)
	sent := ann.want(200, "POST "+channel+"/messages", "a\x00\xff", "Idempotency-Key", "k")
	equal(t, sent["state"], "saved")
	equal(t, ann.want(200, "POST "+channel+"/messages", "a\x00\xff", "Idempotency-Key", "k")["id"], sent["id"])
	state := fmt.Sprint("GET ", channel, "/messages/", sent["id"])
	equal(t, ann.want(200, state+"?wait=0.01", "")["state"], "saved")

	invite := ann.want(200, "GET "+channel+"/invite", "")["invite"].(string)
	joined := bob.want(200, "POST /v1/join", fmt.Sprintf(`{"invite": %q}`, "Here: "+invite[:30]+"\n  "+invite[30:]))
	equal(t, joined["name"], "lunch")
	got := bob.follow(channel + "/stream")()
	equal(t, payload(got.data), "a\x00\xff")
	equal(t, got.data["author"], ann.want(200, "GET /v1/node", "")["key"])
	equal(t, got.data["id"], sent["id"])
	equal(t, ann.want(200, state+"?wait=60", "")["state"], "confirmed")

	described := ann.want(200, "GET "+channel, "")
	equal(t, described["retain_seconds"], 3600.0)
	equal(t, len(described["neighbours"].([]any)), 1)
	metrics := bob.want(200, "GET /metrics?by=channel", "")["text"].(string)
	equal(t, strings.Contains(metrics, fmt.Sprintf("skein_delivered_total{channel=%q} 1\n", joined["id"])), true)

	bob.want(204, "DELETE "+channel, "")
	bob.want(404, "GET "+channel, "")
	equal(t, len(bob.want(200, "GET /v1/channels", "")["channels"].([]any)), 0)
}

func TestStreamResumesExactly(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	c, stream := serve(t, ann.Node), pathOf(ann)+"/stream"
	ann.Say("a", "b", "c")
	next := c.follow(stream)
	a, b := next(), next()
	equal(t, b.id, b.data["position"])
	equal(t, payload(c.follow(stream+"?after="+a.id)().data), "b")

	next = c.follow(stream+"?after="+a.id, "Last-Event-ID", b.id)
	equal(t, payload(next().data), "c")
	ann.Say("live")
	equal(t, payload(next().data), "live")
	ann.Stop()
	last := next()
	equal(t, last.name, "error")
	equal(t, last.data["code"], "closed")
}

func TestPages(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	c, get := serve(t, ann.Node), "GET "+pathOf(ann)+"/messages"
	equal(t, payloads(c.want(200, get+"?before=end", "")), "")
	ann.Say("a", "b", "c", "d", "e")
	third := ann.Hear(5)[2].Position.String()
	for query, want := range map[string]string{
		"":                             "a b c d e",
		"?after=&limit=2":              "a b",
		"?after=" + third:              "d e",
		"?before=" + third:             "a b",
		"?limit=1&before=" + third:     "b",
		"?before=end&limit=2":          "d e",
		"?after=" + ann.End().String(): "",
	} {
		equal(t, payloads(c.want(200, get+query, "")), want)
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	t.Parallel()
	node := Open(t, t.TempDir(), skein.Options{OutboxLimit: 1})
	joined := Must(node.Create("small"))
	c, channel, other := serve(t, node), "/v1/channels/"+joined.ID().String(), Found(t)
	other.Say("elsewhere")
	foreign := other.Hear(1)[0].Position.String()
	c.want(200, "POST "+channel+"/messages", "fills the outbox")
	statusOfCode := map[string]int{
		"bad_request": 400, "bad_invite": 400, "not_found": 404, "stale_position": 409, "too_large": 413,
		"not_synced": 504, "full": 507,
	}
	for _, test := range []struct{ line, body, code, mention string }{
		{"POST " + channel + "/messages", "one too many", "full", "outbox"},
		{"POST " + channel + "/messages", strings.Repeat("x", skein.MaxPayload+1), "too_large", "65536"},
		{"POST " + channel + "/messages?key=k", "", "bad_request", "key"},
		{"POST " + channel + "/ephemeral", strings.Repeat("x", skein.MaxEphemeral+1), "too_large", "limit"},
		{"GET " + channel + "/stream?after=" + foreign, "", "stale_position", "position"},
		{"GET " + channel + "/messages?before=" + foreign, "", "stale_position", "position"},
		{"GET " + channel + "/stream?after=7", "", "bad_request", "position"},
		{"GET " + channel + "/stream?aftr=1", "", "bad_request", "aftr"},
		{"GET " + channel + "/messages?limit=0", "", "bad_request", "limit"},
		{"GET " + channel + "/messages?after=&before=end", "", "bad_request", "both"},
		{"GET " + channel + "/messages/7", "", "bad_request", "message ID"},
		{"GET " + channel + "/messages/" + skein.ID{}.String() + "?wait=NaN", "", "bad_request", "seconds"},
		{"GET " + pathOf(other), "", "not_found", "not in channel"},
		{"GET /v1/channels/lunch", "", "not_found", "channel ID"},
		{"POST /v1/channels", `{"title": "x"}`, "bad_request", "title"},
		{"POST /v1/channels", "\ufeff" + `{"name": "x"}}`, "bad_request", "goes on"},
		{"POST /v1/channels", `{"introducers": [""]}`, "bad_invite", "lacks its host"},
		{"POST /v1/channels", `{"retain_bytes": -1}`, "bad_request", "negative"},
		{"POST /v1/channels", `{"introducers": ["0.0.0.0:1"]}`, "bad_invite", "0.0.0.0"},
		{"POST /v1/join", fmt.Sprintf(`{"invite": %q}`, other.Invite().String()[:40]), "bad_invite", "cut short"},
		{"PUT /v1/node/metered", `{}`, "bad_request", "metered"},
		{"PUT /v1/node/disk-budget", `{}`, "bad_request", "bytes"},
		{"PUT /v1/node/disk-budget", `{"bytes": -1}`, "bad_request", "negative"},
		{"POST /v1/channels", "{\"name\": \"caf\xe9\"}", "bad_request", "UTF-8"},
		{"POST /v1/join", strings.Repeat(" ", 1<<20+1), "too_large", "1048576"},
		{"POST " + channel + "/messages?answers=7", "", "bad_request", "message ID"},
		{"POST " + channel + "/sync?wait=0.01", "", "not_synced", "no other member"},
		{"POST " + channel + "/sync?wait=3601", "", "bad_request", "seconds"},
		{"POST /v1/node/sync?wait=0", "", "not_synced", joined.ID().String()},
		{"POST /v1/stream", `{"after": {"lunch": ""}}`, "bad_request", "channel ID"},
		{"POST /v1/stream?after=", "", "bad_request", "after"},
		{"DELETE " + channel + "?discard=maybe", "", "bad_request", "maybe"},
		{"DELETE " + pathOf(other) + "?discard=true", "", "not_found", "left"},
	} {
		reply := c.want(statusOfCode[test.code], test.line, test.body)
		if reply["code"] != test.code || !strings.Contains(reply["error"].(string), test.mention) {
			t.Errorf("%s: got %v", test.line, reply)
		}
	}
}

func TestTrimmedSaysWhereToGoOn(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite(), skein.Retain(256<<10, 0))
	ann.Say(slices.Repeat([]string{strings.Repeat("x", 16<<10)}, 80)...)
	Eventually(t, "a trim", func() bool { return bob.End().Index == 80 && bob.Start().Index > 0 })
	start := Must(skein.ParsePosition(serve(t, bob.Node).want(410, "GET "+pathOf(bob)+"/stream", "")["start"].(string)))
	equal(t, start.Index > 0 && start.Index <= bob.Start().Index, true)
}

func TestMissingAndEphemeralAreEvents(t *testing.T) {
	t.Parallel()
	gap := NewGap(t)
	reader := Join(t, gap.Invite)
	c := serve(t, reader.Node)
	next := c.follow(pathOf(reader) + "/events")
	for fmt.Sprint(next().data["missing"]) != fmt.Sprint([]skein.ID{gap.Lost}) {
	}
	equal(t, payloads(c.want(200, "GET "+pathOf(reader)+"/blocked", "")), BlockedText)
	gap.Holder.Restart()
	for len(next().data["missing"].([]any)) > 0 {
	}

	Eventually(t, "a link", func() bool { return len(gap.Holder.Status().Neighbours) > 0 })
	serve(t, gap.Holder.Node).want(204, "POST "+pathOf(reader)+"/ephemeral", "typing")
	e := next()
	for e.name != "ephemeral" {
		e = next()
	}
	equal(t, payload(e.data), "typing")
	equal(t, e.data["from"], gap.Holder.Node.Key().String())
}

func TestPhoneModes(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	c := serve(t, bob.Node)
	linked := func() bool { return len(bob.Status().Neighbours) > 0 }
	Eventually(t, "a link", linked)
	c.want(204, "PUT /v1/node/metered", `{"metered": true}`)
	c.want(204, "POST /v1/node/sleep", "")
	node := c.want(200, "GET /v1/node", "")
	equal(t, fmt.Sprint(node["metered"], node["asleep"], linked()), "true true false")
	c.want(204, "POST /v1/node/wake", "")
	c.want(204, "POST /v1/node/network-changed", "")
	Eventually(t, "a link again", linked)
}

func TestOpenAPINeedsNoToken(t *testing.T) {
	t.Parallel()
	response := Must(http.Get(serve(t, Found(t).Node).url + "/openapi.json"))
	Check(response.Body.Close())
	equal(t, response.StatusCode, http.StatusOK)
}
