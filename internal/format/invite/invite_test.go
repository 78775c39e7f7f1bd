package invite

import (
	"errors"
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

var sample = Invite{
	Secret:      wire.Secret{1, 2, 3, 31: 255},
	Name:        "Café",
	Introducers: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7400")},
	Members:     []netip.AddrPort{netip.MustParseAddrPort("[2001:db8::1]:9"), netip.MustParseAddrPort("127.0.0.1:65535")},
}

const sampleText = "skein1caaqeayaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaap6bkdmftmhkibataaaaqbdtuaeebaaeg3qaaaaaaaaaaaaaaaaaabaaeqi7yaaaa777yaacfuyilj"

func TestTextIsFixed(t *testing.T) {
	if got := sample.String(); got != sampleText {
		t.Fatalf("got %s", got)
	}
}

func wrapped(width, separator string) string {
	return regexp.MustCompile(".{"+width+"}").ReplaceAllString(sampleText, "${0}"+separator)
}

func TestParseAsPeoplePaste(t *testing.T) {
	for name, text := range map[string]string{
		"plain":            sampleText,
		"padded":           "\ufeff \t" + sampleText + "\r\n",
		"upper case":       strings.ToUpper(sampleText),
		"quoted":           "“" + sampleText + "”.",
		"in a sentence":    "Try skein 1.0! Here: <" + sampleText + "> and see you there",
		"wrapped":          wrapped("40", "\r\n"),
		"spaced":           wrapped("4", " "),
		"quoted mail":      "Ann wrote:\n> " + wrapped("30", "\n> "),
		"hyphenated":       wrapped("25", "-\n"),
		"invisible breaks": wrapped("10", "\u200b\u00ad"),
		"twice":            sampleText + "\n" + sampleText,
		"after a cut one":  sampleText[:30] + "... sorry, again: " + sampleText,
	} {
		if got, err := Parse(text); err != nil || !reflect.DeepEqual(got, sample) {
			t.Errorf("%s: got %#v, %v", name, got, err)
		}
	}
}

func TestParseNamesTheFault(t *testing.T) {
	for text, want := range map[string]error{
		"":             errAbsent,
		"hello":        errAbsent,
		sampleText[3:]: errAbsent,
		"skein3" + sampleText[len(stem+openVersion):]: errVersion,
		sampleText + " " + New("other").String():      errSeveral,
	} {
		if _, err := Parse(text); !errors.Is(err, want) {
			t.Errorf("%q: got %v, want %v", text, err, want)
		}
	}
}

func TestEveryCutAndTypoIsCaught(t *testing.T) {
	for i := len(stem + openVersion); i < len(sampleText); i++ {
		if _, err := Parse(sampleText[:i]); !errors.Is(err, errCut) {
			t.Fatalf("cut at %d: %v", i, err)
		}
		for _, typo := range "abcdefghijklmnopqrstuvwxyz0123456789 " {
			text := sampleText[:i] + string(typo) + sampleText[i+1:]
			if _, err := Parse(text); text != sampleText && !errors.Is(err, ErrInvalid) {
				t.Fatalf("%q at %d: %v", typo, i, err)
			}
		}
	}
}

func TestCheck(t *testing.T) {
	nine := make([]netip.AddrPort, MaxAddrs+1)
	for i := range nine {
		nine[i] = sample.Members[0]
	}
	for name, inv := range map[string]Invite{
		"no secret": {},
		"long name": New(strings.Repeat("x", MaxName+1)),
		"not UTF-8": New("\xff"),
		"wildcard":  New("", netip.MustParseAddrPort("0.0.0.0:7400")),
		"no port":   New("", netip.MustParseAddrPort("127.0.0.1:0")),
		"too many":  New("", nine...),
	} {
		if err := inv.Check(); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	largest := New(strings.Repeat("x", MaxName), nine[1:]...)
	largest.Members = nine[1:]
	if got, err := Parse(largest.String()); err != nil || !reflect.DeepEqual(got, largest) {
		t.Errorf("the largest invite came back as %#v, %v", got, err)
	}
}

func TestKeepersFitTheLargestOpenInvite(t *testing.T) {
	for _, names := range [][]string{nil, slices.Repeat([]string{strings.Repeat("a", 98) + ":1"}, MaxAddrs)} {
		inv := New(strings.Repeat("x", MaxName))
		inv.IntroducerNames, inv.Members = names, slices.Repeat(sample.Members[:1], MaxAddrs)
		inv.Keepers = slices.Repeat([]fleet.Keeper{{Key: wire.Key{7}, Addr: sample.Members[0]}}, fleet.Seats)
		if got, err := Parse(inv.String()); err != nil || !reflect.DeepEqual(got, inv) {
			t.Errorf("it came back as %#v, %v", got, err)
		}
		inv.Keepers[0].Addr = netip.MustParseAddrPort("0.0.0.0:7500")
		if _, err := Parse(inv.String()); !errors.Is(err, ErrInvalid) {
			t.Errorf("a keeper with no address: %v", err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sampleText)
	f.Add("skein1aeaaaaaa")
	f.Fuzz(func(t *testing.T, text string) {
		inv, err := Parse(text)
		if err != nil {
			return
		}
		if again, err := Parse(inv.String()); err != nil || !reflect.DeepEqual(again, inv) {
			t.Fatalf("%#v came back as %#v, %v", inv, again, err)
		}
	})
}

func TestIntroducersByName(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		inv := New(strings.Repeat("n", rapid.IntRange(0, MaxName).Draw(t, "name")))
		inv.IntroducerNames = rapid.SliceOfN(rapid.StringMatching(`[a-z]{1,90}\.org:[1-5][0-9]{0,4}`), 1, MaxAddrs).Draw(t, "names")
		inv.Members = slices.Repeat([]netip.AddrPort{netip.MustParseAddrPort("[2001:db8::1]:1")}, MaxAddrs)
		if got, err := Parse(inv.String()); err != nil || !reflect.DeepEqual(got, inv) {
			t.Fatal(got.IntroducerNames, err)
		}
	})
	for _, name := range []string{"", "meet", "meet:0", "meet:65536", "192.0.2.300:1", "a b:1", "\x1b[2J:1", strings.Repeat("a", 99) + ":1"} {
		if err := (Invite{Secret: wire.Secret{1}, IntroducerNames: []string{name}}).Check(); !errors.Is(err, ErrInvalid) {
			t.Errorf("%q: %v", name, err)
		}
	}
}

func TestACutInviteIsNotPassedOverForAnotherChannels(t *testing.T) {
	cut := Invite{Secret: wire.Secret{9, 31: 255}}.String()[:50]
	for _, text := range []string{cut + "\n> " + sampleText, sampleText + "\n" + strings.ToUpper(cut)} {
		if _, err := Parse(text); !errors.Is(err, errSeveral) {
			t.Errorf("%q gives %v, want %v", text, err, errSeveral)
		}
	}
}
