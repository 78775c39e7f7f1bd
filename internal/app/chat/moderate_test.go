package chat

import (
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestPersonModerates(t *testing.T) {
	ann := FoundOwned(t)
	inv := ann.Invite()
	bob := Join(t, inv)
	bob.Say("buy gold", "buy silver")
	ann.Hear(2)
	Check(ann.Pause())

	var out, notes Output
	ban := "/ban " + bob.Node.Key().String()[:keyDigits]
	typed := []string{"/members", "/remove buy", "/remove gold", "/ban", ban, ban, "/invite reader", "/revoke " + inv.Key().String(), "/quit"}
	room := Room{Channel: ann.Channel, Self: ann.Node.Key(), History: -1, Wait: time.Second}
	room.Console = Console{Out: &out, Notes: &notes, Interactive: true, Restore: func() {}, ReadLine: func() (line string, _ error) {
		out.Await(t, `silver`)
		line, typed = typed[0], typed[1:]
		return line, nil
	}}
	Check(room.Run(Context(t)))
	notes.Await(t, `(?s)invite for writers.*2 of the latest.*0 keys in /members.*repeat the command.*skein2.*repeat the command`)
	out.Await(t, `^\[\w+\]: buy gold\n\[\w+\]: buy silver\n$`)
	log := Must(ann.Latest(2))
	if !log[0].Erased || log[1].Erased || log[1].Void || len(Must(ann.Members(skein.Key{}, 10))) != 1 {
		t.Errorf("the log is %+v, want the first message erased and its author banned", log)
	}
}

func TestAMessageThatComesToStandIsShownLate(t *testing.T) {
	ann := FoundOwned(t)
	Join(t, ann.Invite()).Say("hello")
	m := ann.Hear(1)[0]
	var out Output
	room := Room{Channel: ann.Channel, Console: Console{Out: &out, Notes: new(Output)}}
	for _, option := range []skein.LowerOption{skein.Drop(m.Post), skein.Keep(m.Post)} {
		Check(room.setRole(Context(t), m.Author.String()[:keyDigits], "none", option, skein.Keep()))
		Check(room.show(Must(ann.After(room.shown, 10))))
	}
	out.Await(t, `^\(late\) \[\w+\]: hello\n$`)
}

func TestAnInviteWithNobodyInReachIsShownWithItsCondition(t *testing.T) {
	t.Parallel()
	ann := FoundOwned(t)
	Join(t, ann.Invite()).Say("hello")
	ann.Hear(1)
	Check(ann.Pause())
	var notes Output
	room := Room{Channel: ann.Channel, Console: Console{Notes: &notes}}
	Check(room.invite(Context(t), "reader"))
	notes.Await(t, `(?s)if you have been demoted.*skein2`)
}
