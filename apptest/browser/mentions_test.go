package browser

import (
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestAMentionIsSentMarkedAndShownInTheListUntilItIsRead(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	n := startNode(t, ann)
	ann.Say(post("Ann Lee", "hello"))
	b := openTab(t, n.link())
	b.shows("#log article:last-child p", "hello")
	b.click("#log article:last-child .mention")
	b.click("#composer .primary")
	var got skein.Message
	Eventually(t, "the mention", func() bool {
		log := Must(ann.Latest(9))
		at := slices.IndexFunc(log, func(m skein.Message) bool { return m.Mentioned })
		if at >= 0 {
			got = log[at]
		}
		return at >= 0
	})
	if want := "@Ann_Lee#" + ann.Node.Key().String()[:6]; !strings.Contains(string(got.Payload), want) {
		t.Errorf("%s lacks %s", got.Payload, want)
	}

	n.call("POST /v1/channels", `{"name": "zoo"}`)
	b.choose("zoo")
	equal(t, b.count("#channels .at:not([hidden])"), 0)
	Must(ann.SendDraft(Context(t), skein.Draft{Payload: []byte(post("Ann", "for you")), Mentions: []skein.Key{got.Author}}))
	ann.Say(post("Ann", "later"))
	Eventually(t, "the badge", func() bool { return b.count("#channels .at:not([hidden])") == 1 })
	b.click("#channels .at:not([hidden])")
	b.shows("#log article.mentioned p", "for you")
	Eventually(t, "the badge to go", func() bool { return b.count("#channels .at:not([hidden])") == 0 })
}

func TestATypedMentionFindsItsMemberOrSaysThatItCannot(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say(post("Ann", "hello"))
	b := openTab(t, startNode(t, ann).link())
	b.shows("#log p", "hello")
	b.say("@Ann#" + ann.Node.Key().String()[:6] + " and @Bob#000000")
	b.shows("#notice", "The message does not mention @Bob#000000,")
	equal(t, ann.HearPosts(2)[1].Mentioned, true)
}
