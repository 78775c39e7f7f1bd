package httpapi_test

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestLongPagesAreWholeWhateverTheSizes(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	var texts []string
	for i, size := range slices.Concat(slices.Repeat([]int{1}, 70), slices.Repeat([]int{60_000}, 8), slices.Repeat([]int{1, 9000}, 10)) {
		texts = append(texts, fmt.Sprint(i, strings.Repeat(".", size)))
	}
	ann.Say(texts...)
	c, get, all := serve(t, ann.Node), "GET "+pathOf(ann)+"/messages", ann.Hear(len(texts))
	for _, limit := range []int{1, 4, 5, 21, 75, 1000} {
		for _, at := range []int{0, 69, 73, len(texts) - 1} {
			for query, want := range map[string][]string{
				"after=" + all[at].Position.String():  texts[at+1 : min(at+1+limit, len(texts))],
				"before=" + all[at].Position.String(): texts[max(0, at-limit):at],
				"before=end":                          texts[max(0, len(texts)-limit):],
			} {
				if payloads(c.want(200, fmt.Sprint(get, "?limit=", limit, "&", query), "")) != strings.Join(want, " ") {
					t.Errorf("limit %d, %s: the page is wrong", limit, query)
				}
			}
		}
	}
}

func TestCreatingTwiceWithAKey(t *testing.T) {
	t.Parallel()
	c := serve(t, Open(t, t.TempDir(), skein.Options{}))
	first := c.want(201, "POST /v1/channels", `{"name": "lunch", "retain_bytes": 1000000}`, "Idempotency-Key", `a"b`)
	again := c.want(201, "POST /v1/channels", `{"name": "lunch", "retain_bytes": 1000000}`, "Idempotency-Key", `"a\"b"`)
	equal(t, fmt.Sprint(again["id"], again["name"], again["retain_bytes"]), fmt.Sprint(first["id"], "lunch", 1e6))
	equal(t, c.want(422, "POST /v1/channels", `{"name": "dinner"}`, "Idempotency-Key", `a"b`)["code"], "key_reused")
}

func TestLeavingShowsUntilDiscarded(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	c := serve(t, ann.Node)
	ann.Say("unconfirmed")
	c.want(204, "DELETE "+pathOf(ann), "")
	c.want(404, "GET "+pathOf(ann), "")
	equal(t, fmt.Sprint(c.want(200, "GET /v1/node", "")["leaving"]), fmt.Sprintf("[map[also_owed:0 id:%v members:0 name:test outbox:1 replaced:0]]", ann.ID()))
	c.want(204, "DELETE "+pathOf(ann)+"?discard=true", "")
	equal(t, fmt.Sprint(c.want(200, "GET /v1/node", "")["leaving"]), "[]")
}

func TestOneStreamForTwoThousandChannels(t *testing.T) {
	t.Parallel()
	const channels = 2000
	node := OpenInMemory(t)
	c, after := serve(t, node), []string{}
	for i := range channels {
		channel := Must(node.Create("one of many"))
		Must(channel.Send(t.Context(), "", fmt.Append(nil, "first ", i)))
	}
	next := c.events("POST /v1/stream", "")
	for range channels {
		m := next().data
		after = append(after, fmt.Sprintf("%q: %q", m["channel"], m["position"]))
	}
	want := map[string]string{}
	for i, channel := range node.Channels() {
		want[channel.ID().String()] = fmt.Sprint("second ", i)
		Must(channel.Send(t.Context(), "", fmt.Append(nil, "second ", i)))
	}
	next = c.events("POST /v1/stream", `{"after": {`+strings.Join(after, ",")+`}}`)
	for range channels {
		m := next().data
		equal(t, payload(m), want[m["channel"].(string)])
		delete(want, m["channel"].(string))
	}
	Check(node.Close())
	last := next()
	equal(t, fmt.Sprintln(last.name, last.data["code"], last.data["channel"]), "error closed <nil>\n")
}

func TestStreamOfAllNamesTheChannelAtFault(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	next := serve(t, ann.Node).events("POST /v1/stream", fmt.Sprintf(`{"after": {"%v": "7.0000000000000007"}}`, ann.ID()))
	e := next()
	equal(t, fmt.Sprintln(e.name, e.data["code"], e.data["channel"]), fmt.Sprintln("error stale_position", ann.ID()))
	Must(Must(ann.Node.Create("other")).Send(t.Context(), "", []byte("goes on")))
	equal(t, payload(next().data), "goes on")
}

func TestEventsOfAllChannels(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	next := serve(t, bob.Node).follow("/v1/events")
	until := func(name string) object {
		for {
			if e := next(); e.name == name {
				return e.data
			}
		}
	}
	ann.Say("one")
	for until("status")["messages"] != 1.0 {
	}
	Check(ann.SendEphemeral([]byte("typing")))
	equal(t, until("ephemeral")["channel"], ann.ID().String())
	Check(bob.Leave())
	equal(t, until("left")["id"], ann.ID().String())
}

func TestHealthNeedsNoToken(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	c := serve(t, ann.Node)
	equal(t, c.want(200, "GET /healthz", "", "Authorization", "")["status"], "ok")
	ann.Stop()
	equal(t, c.want(503, "GET /healthz", "", "Authorization", "")["status"], "closed")
}

func TestFullDiskIsNamedByEveryCallThatWrites(t *testing.T) {
	t.Parallel()
	disk := memdisk.New()
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: disk}))
	c, channel := serve(t, node), "POST /v1/channels/"+Must(node.Create("")).ID().String()
	disk.SetFull(true)
	for line, body := range map[string]string{
		channel + "/messages": "", channel + "/pause": "", "POST /v1/channels": "{}", "PUT /v1/node/disk-budget": `{"bytes": 1}`,
	} {
		equal(t, c.want(507, line, body)["code"], "full")
	}
	equal(t, c.want(503, "GET /healthz", "")["status"], "disk_error")
}

func TestKeysAndAnswers(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	c, post := serve(t, ann.Node), "POST "+pathOf(ann)+"/messages"
	question := c.want(200, post, "yes", "Idempotency-Key", "k")["id"].(string)
	equal(t, c.want(200, post, "yes", "Idempotency-Key", `"k"`)["id"], question)
	equal(t, c.want(422, post, "no", "Idempotency-Key", `"k"`)["code"], "key_reused")
	lost := skein.ID{Height: 1}.String()
	for _, answers := range []string{lost, question + "," + lost, question + "&answers=" + lost} {
		equal(t, c.want(409, post+"?answers="+answers, "floats")["code"], "unknown_answer")
	}
	c.want(200, post+"?answers="+question, "answer")

	outbox := "GET " + pathOf(ann) + "/outbox"
	equal(t, payloads(c.want(200, outbox, "")), "yes answer")
	equal(t, payloads(c.want(200, outbox+"?limit=1", "")), "yes")
	equal(t, payloads(c.want(200, outbox+"?after="+question, "")), "answer")
	logged := ann.Hear(1)[0]
	got := c.want(200, "GET "+pathOf(ann)+"/messages/"+question, "")
	equal(t, fmt.Sprintln(payload(got), got["state"], got["position"]), fmt.Sprintln("yes saved", logged.Position))
	equal(t, Must(time.Parse(time.RFC3339, got["arrived"].(string))).Equal(logged.Arrived), true)
	equal(t, len(c.want(200, "GET "+pathOf(ann)+"/messages/"+lost, "")), 2)
}

func TestPausingWakingAndSyncing(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	phone := Join(t, ann.Invite())
	c, post := serve(t, phone.Node), "POST "+pathOf(phone)
	c.want(204, post+"/pause", "")
	ann.Say("while muted")
	equal(t, c.want(409, post+"/sync", "")["code"], "asleep")
	c.want(204, post+"/wake", "")
	c.want(204, post+"/sync?wait=60", "")
	status := c.want(200, "GET "+pathOf(phone), "")
	equal(t, fmt.Sprintln(status["paused"], status["messages"], len(status["top_authors"].([]any))), "true 1 1\n")
	c.want(204, post+"/resume", "")
	c.want(204, post+"/give-up", "")
	c.want(204, "POST /v1/node/sync?wait=60", "")
	equal(t, c.want(200, "GET "+pathOf(phone), "")["paused"], false)
}

func TestBudgetBackupAndAChannelSetAside(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	damaged := ann.Ruin().String()
	ann.Say("in the backup")
	c := serve(t, ann.Node)
	c.want(204, "PUT /v1/node/disk-budget", `{"bytes": 5000000}`)
	node := c.want(200, "GET /v1/node", "")
	equal(t, fmt.Sprintln(node["disk_budget"], node["disk_bytes"].(float64) > 0, len(node["set_aside"].([]any))), "5e+06 true 1\n")
	equal(t, Holds(ann.Invite(), []byte(c.want(200, "GET /v1/node/backup", "")["text"].(string)), "in the backup"), true)
	equal(t, c.want(503, "GET /v1/channels/"+damaged, "")["code"], "set_aside")
	c.want(204, "DELETE /v1/channels/"+damaged+"?discard=true", "")
	c.want(404, "GET /v1/channels/"+damaged, "")
}

func TestSettingIntroducers(t *testing.T) {
	t.Parallel()
	silent := Must(net.ListenPacket("udp", Loopback))
	defer silent.Close()
	c, name := serve(t, Open(t, t.TempDir(), skein.Options{})), silent.LocalAddr().String()
	c.want(204, "PUT /v1/node/introducers", `{"introducers": ["`+name+`"]}`)
	path := fmt.Sprint("/v1/channels/", c.want(201, "POST /v1/channels", `{"name": "lunch"}`)["id"])
	dead := "[map[name:" + name + " state:unreachable]]"
	Eventually(t, "its silence to show", func() bool { return fmt.Sprint(c.want(200, "GET "+path, "")["introducers"]) == dead })
	equal(t, fmt.Sprint(c.want(200, "GET /v1/node", "")["introducers"]), dead)
	equal(t, c.want(400, "PUT "+path+"/introducers", `{"introducers": ["no port"]}`)["code"], "bad_request")
	c.want(204, "PUT "+path+"/introducers", `{"introducers": []}`)
	equal(t, fmt.Sprint(c.want(200, "GET "+path, "")["introducers"]), "[]")
}

func TestRetriesAndRepeats(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	first, repeat := bob.SayTwice(ann, "once")
	c, messages := serve(t, ann.Node), pathOf(ann)+"/messages"
	page := c.want(200, "GET "+messages, "")["messages"].([]any)
	tried, again := page[1].(object), page[2].(object)
	equal(t, fmt.Sprintln(tried["id"], payload(tried), tried["repeat"]), fmt.Sprintln(first, "once", nil))
	equal(t, fmt.Sprintln(again["id"], payload(again), again["repeat"], again["post"]), fmt.Sprintln(repeat, "", true, tried["post"]))
	equal(t, fmt.Sprint(c.follow(pathOf(ann)+"/stream?after="+tried["position"].(string))().data), fmt.Sprint(again))
	alone := c.want(200, "GET "+messages+"/"+repeat.String(), "")
	equal(t, fmt.Sprintln(payload(alone), alone["repeat"], alone["post"]), fmt.Sprintln("once", true, tried["post"]))

	sent := c.want(200, "POST "+messages, "mine", "Idempotency-Key", "k")
	retried := c.want(200, "POST "+messages, "mine", "Idempotency-Key", "k")
	equal(t, fmt.Sprintln(sent["already_sent"], retried["already_sent"], retried["post"]), fmt.Sprintln(nil, true, sent["post"]))
	equal(t, sent["post"].(string), ann.Hear(4)[3].Post.String())
}

func TestGivingUpAfterATimeIsASettingOfItsOwn(t *testing.T) {
	t.Parallel()
	c := serve(t, Open(t, t.TempDir(), skein.Options{}))
	path := fmt.Sprint("/v1/channels/", c.want(201, "POST /v1/channels", `{"give_up_after_seconds": 90, "retain_bytes": 1000000}`)["id"])
	join := func(status int, setting string) string {
		channel := c.want(status, "POST /v1/join", fmt.Sprintf(`{"invite": %q, %s}`, c.want(200, "GET "+path+"/invite", "")["invite"], setting))
		return fmt.Sprint(channel["give_up_after_seconds"], channel["retain_bytes"])
	}
	equal(t, join(200, `"retain_bytes": 500000`), "90 500000")
	equal(t, join(200, `"give_up_after_seconds": 0`), "0 500000")
	equal(t, c.want(400, "POST /v1/channels", `{"give_up_after_seconds": 9223372037}`)["code"], "bad_request")
	equal(t, c.want(400, "POST /v1/channels", `{"give_up_after_seconds": -1}`)["code"], "bad_request")
}

func TestUnsupportedMessageHasItsMarkAndNoPayload(t *testing.T) {
	t.Parallel()
	ann := WithUnsupported(t, "unreadable")
	c, messages := serve(t, ann.Node), "GET "+pathOf(ann)+"/messages"
	paged := c.want(200, messages, "")["messages"].([]any)[0].(object)
	for _, m := range []object{paged, c.want(200, messages+"/"+paged["id"].(string), ""), c.follow(pathOf(ann) + "/stream")().data} {
		equal(t, fmt.Sprintln(m["unsupported"], payload(m)), "true \n")
	}
}
