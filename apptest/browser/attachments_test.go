package browser

import (
	"bytes"
	"errors"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/files"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/s3test"
)

// pick chooses a file for the composer, as the browser's dialog would.
func (b tab) pick(content []byte) {
	eval[bool](b, `{ const chosen = new DataTransfer(), input = document.querySelector("#file");
		chosen.items.add(new File([Uint8Array.from("%x".match(/../g), (byte) => parseInt(byte, 16))], "photo"));
		input.files = chosen.files; input.dispatchEvent(new Event("change")) }`, content)
}

// TestPageAndGoExchangeAPicture runs the real "skein signer" and "skein node" in front of a real S3 server.
func TestPageAndGoExchangeAPicture(t *testing.T) {
	t.Parallel()
	s3, tokenFile := s3test.Start(t), filepath.Join(t.TempDir(), "token")
	Check(os.WriteFile(tokenFile, []byte("sesame\n"), 0o600))
	var out Output
	signer := exec.CommandContext(t.Context(), binary, "signer", "--bucket", s3.Bucket, "--token-file", tokenFile, "--listen", Loopback)
	signer.Env, signer.Stdout = []string{"AWS_ACCESS_KEY_ID=" + s3test.AccessKey, "AWS_SECRET_ACCESS_KEY=" + s3test.SecretKey}, &out
	Check(signer.Start())
	t.Cleanup(func() { _ = signer.Wait() })
	signerURL := strings.TrimSpace(out.Await(t, `http://.*\n`))
	client := Must(files.New(files.Config{Dir: t.TempDir(), Signer: signerURL, Allow: []string{s3.Origin}, Token: func() string { return "sesame" }}))

	picture := image.NewRGBA(image.Rect(0, 0, 300, 200))
	draw.Draw(picture, picture.Rect, image.NewUniform(color.RGBA{10, 120, 200, 255}), image.Point{}, draw.Src)
	var photo bytes.Buffer
	Check(png.Encode(&photo, picture))

	bob := found(t, "Photos")
	n := startNode(t, bob)
	b := openTab(t, n.link())
	b.shows("#title", "Photos")
	b.pick(photo.Bytes())
	b.shows("#notice", "Not sent. This node is not set up for attachments.")
	n.kill()
	n.start("--files-signer", signerURL, "--files-allow", s3.Origin, "--files-token-file", tokenFile)
	b = openTab(t, n.link())
	b.shows("#title", "Photos")
	b.pick(photo.Bytes())
	path := filepath.Join(t.TempDir(), "photo")
	Check(client.Download(Context(t), Must(files.ParseRef(textsOf(bob, 1)[0])), path, nil))
	equal(t, string(Must(os.ReadFile(path))), photo.String())

	share := func(content string) files.Ref {
		ref := Must(client.Put(Context(t), strings.NewReader(content), nil))
		bob.Say(post("Bob", ref.String()))
		return ref
	}
	share(photo.String())
	b.click("#log article:nth-child(2) .attachment")
	b.sees("#log canvas")
	equal(t, eval[string](b, `document.querySelector("#log canvas").getContext("2d").getImageData(299, 199, 1, 1).data.join()`), "10,120,200,255")

	share(`<svg xmlns="http://www.w3.org/2000/svg"><script>document.title = "ran"</script></svg>`)
	b.click("#log article:nth-child(3) .attachment")
	b.shows("#log a[download]", "Save the file")

	Check(s3.Do(http.MethodDelete, "/"+share("gone").ID()+"/index", nil))
	b.click("#log article:nth-child(4) .attachment")
	b.shows("#log .attachment", "The file is no longer stored.")
	b.picture("attachments")

	stranger := Must(files.New(files.Config{Dir: t.TempDir(), Signer: signerURL, Allow: []string{s3.Origin}}))
	if _, err := stranger.Put(Context(t), strings.NewReader("x"), nil); !errors.Is(err, files.ErrRefused) {
		t.Fatalf("an upload with no token gave %v", err)
	}
}

// The node is paused, as in the test of previews, so that the picture is first shown outside the log.
func TestAPreviewedPictureFitsAPhoneAndGoesWithItsRedaction(t *testing.T) {
	t.Parallel()
	s3, tokenFile := s3test.Start(t), filepath.Join(t.TempDir(), "token")
	Check(os.WriteFile(tokenFile, []byte(s3test.Token), 0o600))
	client := Must(files.New(files.Config{Dir: t.TempDir(), Signer: s3.Signer, Allow: []string{s3.Origin}, Token: func() string { return s3test.Token }}))
	ann := FoundOwned(t)
	Check(ann.AttachFleet(Context(t), StartFleet(t, "").Pass))
	n, path := startNode(t, ann), "/v1/channels/"+ann.ID().String()
	n.call("POST "+path+"/sync?by=keepers", "")
	n.call("POST "+path+"/pause", "")
	n.kill()
	n.start("--files-signer", s3.Signer, "--files-allow", s3.Origin, "--files-token-file", tokenFile)
	var photo bytes.Buffer
	Check(png.Encode(&photo, image.NewGray(image.Rect(0, 0, 6000, 3000))))
	for range 2 {
		ann.Keep(post("Ann", Must(client.Put(Context(t), bytes.NewReader(photo.Bytes()), nil)).String()))
	}
	posts := ann.HearPosts(2)

	link, fields := n.withStatus(`{"paused": false, "online": true, "synced": false, "catching_up": true, "behind": 180000}`)
	b := openTab(t, link)
	b.shows("#preview-log", "Attachment")
	b.phone()
	showAndRedact := func(list string, m skein.Message) {
		b.click(list + " .attachment")
		Eventually(t, "the picture", func() bool { return b.count(list+" canvas") == 1 })
		b.picture("picture-on-a-phone")
		equal(t, eval[bool](b, `{ const box = document.querySelector("%s canvas").getBoundingClientRect(); box.right <= 360 && Math.abs(box.width - 2 * box.height) < 3 }`, list), true)
		Check(ann.Admin().Redact(Context(t), m.Post))
		Eventually(t, "the picture to go", func() bool { return b.count(list+" canvas") == 0 })
	}
	showAndRedact("#preview-log", posts[0])
	n.call("POST "+path+"/resume", "")
	fields.Store("{}")
	showAndRedact("#log", posts[1])
	equal(t, b.count(".attachment"), 0)
}
