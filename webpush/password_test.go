package webpush

import (
	"strings"
	"testing"
)

func TestRefusedGatewayIsNotQuoted(t *testing.T) {
	for _, address := range []string{"https://ann:sesame@push.example.org/", "ann:sesame@push", "https://push.example.org/?auth=sesame"} {
		if _, err := NewGateway(address, ""); err == nil || strings.Contains(err.Error(), "sesame") {
			t.Errorf("%s gives %v", address, err)
		}
	}
}
