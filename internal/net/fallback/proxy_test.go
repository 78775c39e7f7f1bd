package fallback

import "testing"

func TestEachSchemeThatTheEnvironmentMayNameIsTaken(t *testing.T) {
	for _, scheme := range []string{"http", "https", "socks5", "socks5h"} {
		if err := new(Way).SetProxy(scheme + "://127.0.0.1:1"); err != nil {
			t.Errorf("%s: %v", scheme, err)
		}
	}
}
