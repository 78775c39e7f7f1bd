// Command phoneapp stands in for `skein node` in the recorded runs, so that their calls go through package mobile.
// It takes only the requests that their phones make, and checks no token.
package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/mobile"
)

type object = map[string]any

var statuses = map[string]int{
	"bad_request": 400, "not_allowed": 403, "not_admitted": 403, "not_found": 404, "stale_position": 409, "unknown_answer": 409, "forgotten_answer": 409,
	"asleep": 409, "trimmed": 410, "key_reused": 422, "busy": 429, "closed": 503, "damaged": 503, "not_synced": 504, "no_keepers": 504, "full": 507,
}

func problem(message string) object {
	return object{"code": mobile.ErrorCode(message), "error": message}
}

func entries(page *mobile.Page) []object {
	list := make([]object, page.Len())
	for i := range list {
		m := page.Get(i)
		list[i] = object{
			"position": m.Position, "id": m.ID, "author": m.Author, "payload": append([]byte{}, m.Payload...), "post": m.Post,
			"late": m.Late, "repeat": m.Repeat, "void": m.Void, "erased": m.Erased, "under": m.Under,
		}
		if m.Change != "" {
			list[i] = object{"position": m.Position, "change": json.RawMessage(m.Change)}
		}
	}
	return list
}

// listener writes server-sent events.
type listener struct{ *io.PipeWriter }

func (l listener) write(events ...object) (err error) {
	for _, event := range events {
		_, err = fmt.Fprintf(l, "data: %s\n\n", Must(json.Marshal(event)))
	}
	return err
}

func (l listener) OnMessages(page *mobile.Page) error { return l.write(entries(page)...) }
func (l listener) OnEnd(message string) error         { return l.CloseWithError(l.write(problem(message))) }
func (listener) OnStatus(string) error                { return nil }
func (listener) OnEphemeral(*mobile.Ephemeral) error  { return nil }

// call is one request. Its methods panic with the error that is to be its reply.
type call struct {
	*http.Request
	w http.ResponseWriter
}

func (r call) query(name string) string { return r.URL.Query().Get(name) }

func (r call) wait() int32 {
	seconds, _ := strconv.ParseInt(r.query("wait"), 10, 16)
	return int32(seconds) * 1000
}

func (r call) Write(event []byte) (int, error) {
	defer r.w.(http.Flusher).Flush()
	return r.w.Write(event)
}

func (r call) sync(by func(bool, int32) (*mobile.Text, error)) {
	r.w.Header().Set("Skein-Synced-By", Must(by(r.query("by") == "keepers", r.wait())).Value)
}

func (r call) fields() (fields map[string]string) {
	Check(json.NewDecoder(r.Body).Decode(&fields))
	return fields
}

func (r call) toNode(node *mobile.Node) any {
	switch r.URL.Path {
	case "/v1/node":
		return json.RawMessage(node.Status())
	case "/v1/join":
		return json.RawMessage(Must(node.Join(r.fields()["invite"], false)).Status())
	case "/v1/node/sleep":
		node.Sleep()
	case "/v1/node/wake":
		node.Wake()
	case "/v1/node/network-changed":
		node.NetworkChanged()
	case "/v1/node/sync":
		r.sync(node.SyncBy)
	default:
		return r.toChannel(Must(node.Channel(r.PathValue("channel"))))
	}
	return nil
}

func (r call) toChannel(c *mobile.Channel) any {
	switch path := r.PathValue("rest"); r.Method + " " + path {
	case "GET ":
		return json.RawMessage(c.Status())
	case "GET messages":
		return object{"messages": entries(Must(c.After(r.query("after"), 1000)))}
	case "POST messages":
		sent := Must(c.Submit(r.Header.Get("Idempotency-Key"), Must(io.ReadAll(r.Body)), r.query("answers")))
		return object{"id": sent.ID, "post": sent.Post, "already_sent": sent.AlreadySent}
	case "GET stream":
		events, pipe := io.Pipe()
		defer Must(c.Follow(r.query("after"), listener{pipe})).Cancel()
		_, err := io.Copy(r, events)
		events.CloseWithError(err)
	case "POST sync":
		r.sync(c.SyncBy)
	case "PUT subscription":
		s := r.fields()
		Check(c.Subscribe(s["endpoint"], s["p256dh"], s["auth"], r.wait()))
	case "POST verdicts":
		var asked struct{ Messages []mobile.Message }
		Check(json.NewDecoder(r.Body).Decode(&asked))
		verdicts := make([]object, len(asked.Messages))
		for i, m := range asked.Messages {
			v := Must(c.Judge(m.Post, m.Author, m.Under))
			verdicts[i] = object{"void": v.Void, "erased": v.Erased}
		}
		return object{"verdicts": verdicts}
	case "POST pause", "POST resume", "POST wake", "POST give-up", "DELETE ":
		Check(map[string]func() error{"pause": c.Pause, "resume": c.Resume, "wake": c.Wake, "give-up": c.GiveUp, "": c.Leave}[path]())
	default:
		id := filepath.Base(path)
		return object{"kept": r.query("until") == "kept" && Must(c.Kept(id, r.wait())).Value == "kept", "state": Must(c.State(id, 0))}
	}
	return nil
}

func main() {
	dir, address, options := flag.String("dir", "", ""), flag.String("http", "", ""), mobile.NewOptions()
	flag.StringVar(&options.Listen, "listen", "", "")
	flag.BoolVar(&options.Asleep, "asleep", false, "")
	flag.String("log-level", "", "ignored")
	Check(flag.CommandLine.Parse(os.Args[2:]))
	node, socket := Must(mobile.OpenWith(*dir, options)), Must(net.Listen("tcp", *address))
	for _, pattern := range []string{"/", "/v1/channels/{channel}", "/v1/channels/{channel}/{rest...}"} {
		http.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			defer func() {
				if err := recover(); err != nil {
					w.WriteHeader(cmp.Or(statuses[mobile.ErrorCode(fmt.Sprint(err))], http.StatusInternalServerError))
					_ = json.NewEncoder(w).Encode(problem(fmt.Sprint(err)))
				}
			}()
			if reply := (call{r, w}).toNode(node); reply != nil {
				_ = json.NewEncoder(w).Encode(reply)
			} else {
				w.WriteHeader(http.StatusNoContent)
			}
		})
	}
	Check(os.WriteFile(filepath.Join(*dir, "token"), nil, 0o600))
	fmt.Println(socket.Addr())
	Check((&http.Server{ReadHeaderTimeout: time.Minute}).Serve(socket))
}
