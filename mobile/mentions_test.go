package mobile

import (
	"strings"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/nodetest"
)

func TestAPhoneMentionsAndIsPushedOnlyItsMentions(t *testing.T) {
	gateway, next := nodetest.StartGateway(t)
	p, key := nodetest.NewKeptPair(t, gateway), NewPushKey()
	phone, channel := joinKept(t, p)
	nodetest.Check(channel.SubscribeToMentions(gateway+"/phone", key.PublicKey, key.Auth, patience))
	if _, err := channel.SendDraft("", nil, "", "ann"); err == nil || !strings.HasPrefix(err.Error(), "bad_request") {
		t.Errorf("a bad key gives %v", err)
	}
	nodetest.Must(channel.SendDraft("", []byte("@ann"), "", p.Ann.Node.Key().String()))
	nodetest.Eventually(t, "the mention", func() bool {
		log := nodetest.Must(p.Ann.Latest(1))
		return len(log) == 1 && log[0].Mentioned
	})

	phone.Sleep()
	p.Ann.Keep("before")
	id := nodetest.Must(p.Ann.SendDraft(t.Context(), skein.Draft{Payload: []byte("@phone"), Mentions: []skein.Key{phone.node.Key()}})).ID.String()
	p.Ann.Keep("after")
	if push := nodetest.Must(phone.OpenPush(nodetest.Must(DecryptPush(key.Secret, next())))); push.ID != id || !push.Mentioned {
		t.Errorf("pushed %+v", push)
	}
	if s := nodetest.Must(phone.Summaries(patience)).Get(0); s.Mentions != id || s.MentionCount != 1 || s.MoreMentions {
		t.Errorf("the summary is %+v", s)
	}
	if m := nodetest.Must(channel.Preview().Message(id, patience)); !m.Mentioned {
		t.Errorf("the preview gives %+v", m)
	}
}
