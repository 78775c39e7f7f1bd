package httpapi_test

import (
	"fmt"
	"testing"

	. "kestrel.example/skein/internal/nodetest"
)

func TestPreviewAnswerSkipAndSummaries(t *testing.T) {
	p := NewBacklog(t, 390)
	c, path := serve(t, p.Bob.Node), pathOf(p.Bob)
	summary := c.want(200, "GET /v1/summaries", "")["summaries"].([]any)[0].(object)
	equal(t, fmt.Sprint(summary["new"], " ", payload(summary["newest"])), "390 m390")

	page := c.want(200, "GET "+path+"/preview?limit=2", "")
	equal(t, payloads(page), payloads(c.want(200, "GET "+path+"/preview?before=end&limit=2", "")))
	first, last := page["messages"].([]any)[0].(object), page["messages"].([]any)[1].(object)
	equal(t, payloads(c.want(200, fmt.Sprintf("GET %s/preview?limit=1&before=%s", path, first["position"]), "")), "m388")
	equal(t, payloads(c.want(200, fmt.Sprintf("GET %s/preview?after=%s&follow=true", path, first["position"]), "")), "m390")
	equal(t, payloads(c.want(200, fmt.Sprintf("GET %s/preview?after=%s", path, last["position"]), "")), "")
	equal(t, payload(c.want(200, fmt.Sprintf("GET %s/preview/%s", path, last["id"]), "")), "m390")
	c.want(200, fmt.Sprintf("POST %s/messages?answers=%s", path, last["id"]), "an answer")

	c.want(404, "GET "+path+"/preview/7-0000000000000000000000000000000000000000", "")
	c.want(409, "GET "+path+"/preview?before="+p.Ann.End().String(), "")
	for _, bad := range []string{"/preview/nonsense", "/preview?after=&before=end", "/preview?follow=true", "/preview?before=nonsense", "/preview?from=1"} {
		c.want(400, "GET "+path+bad, "")
	}

	c.want(204, "POST "+path+"/skip", "")
	status := c.want(200, "POST /v1/join", fmt.Sprintf(`{"invite": "%v", "skip_behind": 5000}`, p.Ann.Invite()))
	equal(t, fmt.Sprint(status["skip_behind"], " ", len(status["gaps"].([]any)) > 0), "5000 true")
}

func TestPreviewsNeedKeepers(t *testing.T) {
	ann := Found(t)
	c := serve(t, ann.Node)
	equal(t, c.want(504, "GET "+pathOf(ann)+"/preview?wait=3600", "")["code"], "no_keepers")
	equal(t, c.want(504, "POST "+pathOf(ann)+"/skip?wait=3600", "")["code"], "no_keepers")
	equal(t, c.want(200, "GET /v1/summaries?wait=3600", "")["summaries"].([]any)[0].(object)["code"], "no_keepers")
}
