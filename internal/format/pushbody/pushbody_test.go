package pushbody

import (
	"bytes"
	"crypto/ecdh"
	"encoding/base64"
	"testing"
)

func decode(text string) []byte {
	data, _ := base64.RawURLEncoding.DecodeString(text)
	return data
}

// The keys and the body are the example of RFC 8291.
var (
	receiver, _ = ecdh.P256().NewPrivateKey(decode("q1dXpw3UpT5VOmu_cf_v6ih07Aems3njxI-JWgLcM94"))
	auth        = decode("BTBZMqHH6r4Tts7J_aSIgg")
	example     = decode("DGv6ra1nlYgDCS1FRnbzlwAAEABBBP4z9KsN6nGRTbVYI_c7VJSPQTBtkgcy27mlmlMoZIIgDll6e3vCYLocInmYWAmS6TlzAC8wEqKK6PBru3jl7A_yl95bQpu6cVPTpK4Mqgkf1CXztLVBSt2Ks3oZwbuwXPXLWyouBWLVWGNWQexSgSxsj_Qulcy4a-fN")
)

func TestTheExampleOfTheRFCDecrypts(t *testing.T) {
	if text, err := Decrypt(receiver, auth, example); string(text) != "When I grow up, I want to be a watermelon" {
		t.Errorf("got %q, %v", text, err)
	}
	for cut := range example {
		if _, err := Decrypt(receiver, auth, example[:cut]); err == nil {
			t.Errorf("its first %d bytes decrypt", cut)
		}
	}
}

func TestTheLongestTextFillsOneRecord(t *testing.T) {
	text := make([]byte, 3993)
	body, _ := Encrypt(receiver.PublicKey().Bytes(), auth, text)
	if got, err := Decrypt(receiver, auth, body); !bytes.Equal(got, text) || len(body) != recordSize {
		t.Errorf("a body of %d bytes gave %d, %v", len(body), len(got), err)
	}
}
