package main

import (
	"strings"
	"testing"

	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/mobile"
)

// gapAtAHead returns a Gap whose holder has nothing after the lost message. It then names that as its head, which is
// how a member that has stopped looking for it comes to fetch it.
func gapAtAHead(t *testing.T) Gap {
	author := Found(t)
	holder := Join(t, author.Invite())
	lost := author.Say(LostText)
	holder.Hear(1)
	holder.Stop()
	witness := Join(t, author.Invite())
	author.Say(BlockedText)
	author.Confirm()
	witness.Stop()
	author.Damage(LostText)
	return Gap{Invite: author.Invite(), Lost: lost, Holder: holder}
}

// Four readers give up a message whose holder then returns. Each must show it after its answer, with the mark.
func TestEveryInterfaceMarksALateMessage(t *testing.T) {
	t.Parallel()
	gap := gapAtAHead(t)
	invite := gap.Invite.String()
	library, node := Join(t, gap.Invite), startNode(t, t.TempDir())
	channel := node.join(library)
	chat := start(t, "chat", "--listen", Loopback, "--give-up", invite)
	phone := Must(mobile.Open(t.TempDir(), Loopback))
	defer phone.Close()
	app := Must(phone.Join(invite, false))

	missing := `"missing":["` + gap.Lost.String()
	Eventually(t, "the gap", func() bool {
		return len(library.Status().Missing) > 0 && strings.Contains(node.read(channel), missing) && strings.Contains(app.Status(), missing)
	})
	Check(library.GiveUp())
	Check(app.GiveUp())
	node.post(channel+"/give-up", "", "")
	chat.out.Await(t, BlockedText)
	gap.Holder.Restart()

	if heard := library.Hear(2); heard[0].Late || !heard[1].Late || heard[1].ID != gap.Lost {
		t.Errorf("Go gives %+v", heard)
	}
	Eventually(t, "the phone's message", func() bool { return Must(app.Latest(2)).Len() == 2 })
	if page := Must(app.Latest(2)); page.Get(0).Late || !page.Get(1).Late {
		t.Errorf("mobile gives %+v and %+v", page.Get(0), page.Get(1))
	}
	Eventually(t, "the node's message", func() bool { return strings.Contains(node.read(channel+"/messages"), gap.Lost.String()) })
	for _, path := range []string{"/messages", "/messages/" + gap.Lost.String()} {
		if body := node.read(channel + path); strings.Count(body, `"late"`) != 1 || !strings.Contains(body, `"late":true}`) {
			t.Errorf("%s gives %s", path, body)
		}
	}
	chat.out.Await(t, `^\[\w+\]: `+BlockedText+`\n\(late\) \[\w+\]: `+LostText+`\n$`)
}

func TestChatGivesUpAfterATime(t *testing.T) {
	t.Parallel()
	gap := NewGap(t)
	start(t, "chat", "--give-up-after=-1s", gap.Invite.String()).exits(t, 1, "negative")
	chat := start(t, "chat", "--listen", Loopback, "--follow", "--wait", "1s", "--give-up-after", "1s", gap.Invite.String())
	chat.out.Await(t, BlockedText)
}
