// Payloads are encrypted on disk and towards keepers.

package e2e_test

import (
	"bytes"
	"strings"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
)

func TestOnlyAnOlderChannelStoresPlainText(t *testing.T) {
	t.Parallel()
	const text = "words for members only"
	for sealed, inv := range map[bool]skein.Invite{true: skein.NewInvite("new"), false: {Secret: [32]byte{1}}} {
		ann := Join(t, inv)
		bob := Join(t, skein.Invite{Secret: inv.Secret, Members: ann.Invite().Members})
		ann.Say(text, "", strings.Repeat("x", skein.MaxPayload))
		got := bob.Hear(3)
		if string(got[0].Payload) != text || len(got[1].Payload) != 0 || got[1].Void || len(got[2].Payload) != skein.MaxPayload {
			t.Errorf("sealed %v: Bob reads %.200v", sealed, got)
		}
		for _, m := range []*Member{ann, bob} {
			m.Stop()
			plain := false
			m.EachFile(func(_ string, data []byte) { plain = plain || bytes.Contains(data, []byte(text)) })
			if plain == sealed || !m.Stores(inv, text) {
				t.Errorf("sealed %v: a file has the plain text: %v", sealed, plain)
			}
		}
	}
}

func TestMessageThatDoesNotDecryptIsVoidAndHoldsNothingUp(t *testing.T) {
	t.Parallel()
	ann := WithRubbish(t, "what a keeper could sign, with no key")
	bob := Join(t, ann.Invite())
	ann.Say("after it")
	if got := bob.Hear(2); !got[0].Void || got[0].Payload != nil || got[1].Void || string(got[1].Payload) != "after it" {
		t.Errorf("Bob reads %+v", got)
	}
}

func TestKeepersSecretIsNoInvite(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	_, err := ann.Node.Join(skein.Invite{Secret: wire.Secret(ann.Invite().Secret).Link()})
	wantError(t, err, skein.ErrBadInvite)
}
