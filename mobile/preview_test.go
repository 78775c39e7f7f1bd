package mobile

import (
	"strings"
	"testing"

	"kestrel.example/skein/internal/nodetest"
)

func pageTexts(page *Page) (texts string) {
	for i := range page.Len() {
		texts += string(page.Get(i).Payload) + " "
	}
	return strings.TrimSpace(texts)
}

func TestAPhoneThatIsBehindPreviewsAnswersAndSkips(t *testing.T) {
	p := nodetest.NewKeptPair(t, "")
	phone, channel := joinKept(t, p)
	phone.Sleep()
	p.Ann.Keep(nodetest.Numbered(1, 390)...)

	if s := nodetest.Must(phone.Summaries(patience)).Get(0); s.Channel != channel.ID() || s.NewMessages != 390 || string(s.Newest.Payload) != "m390" || s.Code != "" {
		t.Errorf("the summary is %+v", s)
	}
	preview := channel.Preview()
	newest := nodetest.Must(preview.Latest(2, patience))
	for want, page := range map[string]*Page{
		"m389 m390": newest,
		"m387 m388": nodetest.Must(preview.Before(newest.Get(0).Position, 2, patience)),
		"":          nodetest.Must(preview.After(newest.Get(1).Position, 1, patience)),
		"m390":      nodetest.Must(preview.Next(newest.Get(0).Position, 9, patience)),
	} {
		if got := pageTexts(page); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	if m := nodetest.Must(preview.Message(newest.Get(1).ID, patience)); string(m.Payload) != "m390" {
		t.Errorf("by its ID: %+v", m)
	}

	nodetest.Check(phone.SetSkipBehind(channel, 1000))
	nodetest.Check(channel.SkipToNow(patience))
	phone.Wake()
	nodetest.Check(channel.Sync(patience))
	log := pageTexts(nodetest.Must(channel.Latest(1000)))
	if !strings.HasSuffix(log, "m389 m390") || strings.Contains(log, "m20 ") || !strings.Contains(channel.Status(), `"skip_behind":1000`) {
		t.Errorf("the log has %q, and the status is %s", log, channel.Status())
	}
}

func TestPreviewsOfAChannelWithNoKeepersCarryACode(t *testing.T) {
	phone := nodetest.Must(Open(t.TempDir(), nodetest.Loopback))
	defer phone.Close()
	channel := nodetest.Must(phone.Create("alone", ""))
	_, latest := channel.Preview().Latest(50, patience)
	for _, err := range []error{latest, channel.SkipToNow(patience)} {
		if err == nil || !strings.HasPrefix(err.Error(), "no_keepers") {
			t.Errorf("got %v", err)
		}
	}
	if s := nodetest.Must(phone.Summaries(patience)).Get(0); s.Code != "no_keepers" || s.Newest != nil {
		t.Errorf("the summary is %+v", s)
	}
}
