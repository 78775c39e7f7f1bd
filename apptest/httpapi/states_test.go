package httpapi_test

import (
	"fmt"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestStatesAndPending(t *testing.T) {
	t.Parallel()
	pair := NewKeptPair(t, "")
	ann := pair.Ann
	c, path := serve(t, ann.Node), pathOf(ann)
	kept := ann.Say("kept")
	Check(ann.WaitKept(Context(t), kept))
	ann.Hear(1)
	Eventually(t, "the outbox to empty", func() bool { return len(ann.Pending(skein.ID{}, 1)) == 0 })
	equal(t, fmt.Sprint(c.want(200, "GET "+path, "")["online"]), "true")
	ann.Node.Sleep()
	saved, unknown := ann.Say("saved"), pair.Bob.Say("not sent")
	equal(t, fmt.Sprint(c.want(200, "GET "+path, "")["online"]), "false")
	equal(t, payloads(c.want(200, "GET "+path+"/pending", "")), "saved")

	states := c.want(200, "POST "+path+"/states", fmt.Sprintf(`{"ids": ["%v", "%v", "%v"]}`, saved, kept, unknown))["states"]
	equal(t, fmt.Sprint(states), fmt.Sprintf("[map[id:%v kept:false state:saved] map[id:%v kept:true state:confirmed] map[id:%v kept:false state:unknown]]", saved, kept, unknown))
	tooMany := strings.Repeat(fmt.Sprintf(`"%v", `, kept), 1000)
	for _, body := range []string{`{}`, `{"ids": ["no ID"]}`, fmt.Sprintf(`{"ids": [%s"%v"]}`, tooMany, kept)} {
		c.want(400, "POST "+path+"/states", body)
	}
}
