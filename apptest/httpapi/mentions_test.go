package httpapi_test

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestMentionsAreSentListedAndPushed(t *testing.T) {
	gateway, next := StartGateway(t)
	p, key := NewKeptPair(t, gateway), skein.NewPushKey()
	ann, bob, path := serve(t, p.Ann.Node), serve(t, p.Bob.Node), pathOf(p.Bob)
	s, text := Must(key.Subscription(gateway+"/bob")), base64.RawURLEncoding.EncodeToString
	bob.want(204, "PUT "+path+"/subscription", fmt.Sprintf(`{"endpoint": %q, "p256dh": %q, "auth": %q, "mentions_only": true}`, s.Endpoint, text(s.PublicKey), text(s.Auth)))

	p.Ann.Keep("before")
	id := ann.want(200, fmt.Sprintf("POST %s/messages?mentions=%v&mentions=%v", path, skein.Key{1}, p.Bob.Node.Key()), "@bob")["id"]
	p.Ann.Keep("after")
	pushed := bob.want(200, "POST /v1/push", string(Must(key.Decrypt(next()))))["message"].(object)
	equal(t, fmt.Sprint(pushed["id"], " ", pushed["mentioned"]), fmt.Sprint(id, " true"))
	summary := bob.want(200, "GET /v1/summaries", "")["summaries"].([]any)[0].(object)
	equal(t, fmt.Sprint(summary["mentions"], " ", summary["more_mentions"]), fmt.Sprint([]any{id}, " <nil>"))

	ann.want(400, "POST "+path+"/messages?mentions=bob", "")
	ann.want(413, "POST "+path+"/messages?mentions="+strings.Repeat(p.Bob.Node.Key().String()+",", skein.MaxMentions+1), "")
}
