package httpapi_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/httpapi"
	. "kestrel.example/skein/internal/nodetest"
)

const testToken = "sesame"

// A backup is checked as a file of bytes.
func init() { openapi3filter.RegisterBodyDecoder("application/x-tar", openapi3filter.FileBodyDecoder) }

var spec = sync.OnceValue(func() *openapi3.T {
	return Must(openapi3.NewLoader().LoadFromFile("../../internal/app/httpapi/openapi.json"))
})

// specRouter also validates the file.
var specRouter = sync.OnceValue(func() routers.Router { return Must(legacy.NewRouter(spec())) })

// client fails its test at any reply that openapi.json does not allow.
type client struct {
	t   testing.TB
	url string
}

func serve(t testing.TB, node *skein.Node) client {
	server := httptest.NewUnstartedServer(nil)
	server.Config = httpapi.NewServer(httpapi.New(node, testToken, slog.New(slog.DiscardHandler)))
	server.Start()
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return client{t, server.URL}
}

func pathOf(m *Member) string { return "/v1/channels/" + m.ID().String() }

// request takes "METHOD /path", and headers as pairs.
func (c client) request(line, body string, headers ...string) *http.Request {
	method, path, _ := strings.Cut(line, " ")
	r := Must(http.NewRequestWithContext(Context(c.t), method, c.url+path, strings.NewReader(body)))
	r.Header.Set("Authorization", "Bearer "+testToken)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	return r
}

type object = map[string]any

// want makes a request that must get status, and returns the reply's JSON.
func (c client) want(status int, line, body string, headers ...string) (reply object) {
	c.t.Helper()
	r := c.request(line, body, headers...)
	response := Must(http.DefaultClient.Do(r))
	defer response.Body.Close()
	if response.StatusCode != status {
		c.t.Fatalf("%s: got %s, want %d: %.200s", line, response.Status, status, Must(bufio.NewReader(response.Body).ReadString('\n')))
	}
	text := Must(io.ReadAll(response.Body))
	route, params, err := specRouter().FindRoute(r)
	Check(err)
	options := &openapi3filter.Options{IncludeResponseStatus: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	input := &openapi3filter.RequestValidationInput{Request: c.request(line, body, headers...), PathParams: params, Route: route, Options: options}
	if takes := route.Operation.RequestBody; takes != nil {
		for contentType := range takes.Value.Content {
			input.Request.Header.Set("Content-Type", contentType)
		}
	}
	if status < 400 {
		err = openapi3filter.ValidateRequest(r.Context(), input)
	}
	if err == nil {
		err = openapi3filter.ValidateResponse(r.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: input, Status: status, Header: response.Header, Body: io.NopCloser(bytes.NewReader(text)), Options: options,
		})
	}
	if err != nil {
		c.t.Fatalf("%s breaks openapi.json: %v", line, err)
	}
	if json.Unmarshal(text, &reply) != nil {
		return object{"text": string(text)}
	}
	return reply
}

type event struct {
	id, name string
	data     object
}

// follow opens a stream, and returns the function that reads its next event.
func (c client) follow(path string, headers ...string) func() event {
	return c.events("GET "+path, "", headers...)
}

// events is follow for any request.
func (c client) events(line, body string, headers ...string) func() event {
	response := Must(http.DefaultClient.Do(c.request(line, body, headers...)))
	c.t.Cleanup(func() { response.Body.Close() })
	if response.StatusCode != http.StatusOK || response.Header.Get("Content-Type") != "text/event-stream" {
		c.t.Fatalf("%s: got %s", line, response.Status)
	}
	lines := bufio.NewReader(response.Body)
	return func() (e event) {
		for {
			switch field, value, _ := strings.Cut(strings.TrimSuffix(Must(lines.ReadString('\n')), "\n"), ": "); {
			case field == "id":
				e.id = value
			case field == "event":
				e.name = value
			case field == "data":
				Check(json.Unmarshal([]byte(value), &e.data))
			case e.data != nil:
				schema := map[string]string{"": "Entry", "status": "Channel", "ephemeral": "Ephemeral", "error": "Problem", "left": "Left"}[e.name]
				Check(spec().Components.Schemas[schema].Value.VisitJSON(e.data))
				return e
			}
		}
	}
}
