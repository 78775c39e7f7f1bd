// Package browser tests the chat page in a real Chromium, against real nodes.
package browser

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	. "kestrel.example/skein/internal/nodetest"
)

var pictures = flag.String("pictures", "", "write pictures of the page to this folder")

// tab is the chat page in a real Chromium.
type tab struct {
	t   testing.TB
	ctx context.Context
}

func browserOptions() []chromedp.ExecAllocatorOption {
	return append(slices.Clone(chromedp.DefaultExecAllocatorOptions[:]),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
}

// openTab opens a tab in a new profile, with empty storage.
//
// Each profile gets a Chromium of its own. One Chromium handles the commands of all its tabs on one thread, so
// tests that shared it waited for each other, and the longest ones ran out of time.
func openTab(t *testing.T, url string) tab {
	allocator, stop := chromedp.NewExecAllocator(Context(t), browserOptions()...)
	t.Cleanup(stop)
	return tab{t, allocator}.another(url)
}

// another opens a tab in the same profile.
func (b tab) another(url string) tab {
	ctx, closeTab := chromedp.NewContext(b.ctx)
	b.t.Cleanup(closeTab)
	b.ctx = ctx
	b.do(chromedp.EmulateViewport(1100, 620, chromedp.EmulateScale(1.5)), chromedp.Navigate(url))
	return b
}

// do brings the tab to the front, as a user would, and acts in it.
func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	_, err := chromedp.Call(b.ctx, page.BringToFront, cdp.Empty{})
	if err == nil {
		err = chromedp.Do(b.ctx, steps...)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}

// click waits, as a user would, until no dialog covers the element. Such a dialog would swallow the click.
func (b tab) click(selector string) {
	b.t.Helper()
	b.do(chromedp.WaitVisible(chromedp.CSS(selector)))
	Eventually(b.t, "the dialog over "+selector+" to close", func() bool {
		return eval[bool](b, `document.querySelector(":modal")?.contains(document.querySelector(%q)) ?? true`, selector)
	})
	b.do(chromedp.Click(chromedp.CSS(selector)))
}

func (b tab) write(selector, text string) {
	b.t.Helper()
	b.do(chromedp.SendKeys(chromedp.CSS(selector), text))
}

// say types text and presses Enter, in one event as a keyboard does.
func (b tab) say(text string) {
	b.t.Helper()
	b.do(chromedp.Focus(chromedp.CSS("#text"), chromedp.NodeVisible), chromedp.KeyEvent(text))
	Must(chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: "keyDown", Key: "Enter", Text: "\r"}))
}

// paste enters text in one piece.
func (b tab) paste(text string) {
	b.click("#text")
	eval[bool](b, `document.execCommand("insertText", false, %q)`, text)
}

// choose opens the channel of that name.
func (b tab) choose(name string) {
	b.t.Helper()
	b.shows("#channels .name", name)
	at := slices.Index(strings.Split(b.texts("#channels .name"), "|"), name)
	b.click(fmt.Sprintf("#channels button:nth-child(%d)", at+1))
	equal(b.t, b.texts("#title"), name)
}

func eval[T any](b tab, script string, args ...any) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf(script, args...), chromedp.EvalAwaitPromise))
	if err != nil {
		b.t.Fatal(err)
	}
	return value
}

// texts returns what the visible elements that match say, joined by "|".
func (b tab) texts(selector string) string {
	b.t.Helper()
	return eval[string](b, `[...document.querySelectorAll(%q)].filter(e => e.localName == "title" || e.checkVisibility()).map(e => e.value || e.textContent).join("|")`, selector)
}

// shows waits until the elements say want among other things or, if want is empty, nothing.
func (b tab) shows(selector, want string) {
	b.t.Helper()
	var got, problem string
	good := func() bool { return strings.Contains(got, want) && (want != "" || got == "") }
	defer func() {
		if !good() {
			b.t.Logf("%s shows %.500q, not %q, under the banner %q", selector, got, want, problem)
		}
	}()
	Eventually(b.t, selector, func() bool {
		got = b.texts(selector)
		if !good() {
			problem = b.texts("#problem")
		}
		return good()
	})
}

// inSight reports whether the element is there, and wholly within the window and its scrolling box.
func (b tab) inSight(selector string) bool {
	return eval[bool](b, `new Promise((done) => { const e = document.querySelector(%q);
		e ? new IntersectionObserver(([seen]) => done(seen.intersectionRatio > 0.98)).observe(e) : done(false) })`, selector)
}

func (b tab) picture(name string) {
	if *pictures != "" {
		Check(os.WriteFile(filepath.Join(*pictures, name+".png"), Must(chromedp.Run(b.ctx, chromedp.CaptureScreenshot())), 0o644))
	}
}

// sees waits until the element is in sight.
func (b tab) sees(selector string) {
	b.t.Helper()
	Eventually(b.t, selector+" to be in sight", func() bool { return b.inSight(selector) })
}

// count returns how many elements match, visible or not.
func (b tab) count(selector string) int {
	return eval[int](b, `document.querySelectorAll(%q).length`, selector)
}

// phone gives the tab a phone's width and a touch screen.
func (b tab) phone() {
	b.do(chromedp.EmulateViewport(360, 640, chromedp.EmulateMobile, chromedp.EmulateTouch))
}
