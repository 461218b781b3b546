package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// browser is a headless Chromium, driven with the DevTools protocol over pipes.
type browser struct {
	cluster   *testCluster
	commands  io.Writer
	messages  *bufio.Reader
	lastID    int
	sessionID string
	// errors holds the page's uncaught exceptions, and its failed or blocked requests.
	errors []string
}

func findChromium(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	skipUnlessCI(t, "chromium is not on PATH: install the package chromium")
	return ""
}

// openPage starts the browser at executable, and loads url.
func (c *testCluster) openPage(executable, url string) *browser {
	c.t.Helper()
	command := exec.Command(executable, "--headless", "--remote-debugging-pipe", "--user-data-dir="+c.t.TempDir(), "--window-size=1360,1100",
		"--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox") // Chromium refuses to run as root without it.
	}
	commandReader, commandWriter, err := os.Pipe()
	c.requireSuccess(err)
	defer commandReader.Close()
	messageReader, messageWriter, err := os.Pipe()
	c.requireSuccess(err)
	defer messageWriter.Close()
	command.ExtraFiles, command.SysProcAttr = []*os.File{commandReader, messageWriter}, &syscall.SysProcAttr{Setpgid: true}
	c.requireSuccess(command.Start())
	c.t.Cleanup(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // It fails only if all its processes have ended.
		_ = command.Wait()                                      // It reports the signal.
		commandWriter.Close()
		messageReader.Close()
	})
	deadline, _ := c.ctx.Deadline()
	c.requireSuccess(messageReader.SetReadDeadline(deadline))

	b := &browser{cluster: c, commands: commandWriter, messages: bufio.NewReader(messageReader)}
	targetID := b.callMethod("Target.createTarget", map[string]any{"url": "about:blank"}).TargetID
	b.sessionID = b.callMethod("Target.attachToTarget", map[string]any{"targetId": targetID, "flatten": true}).SessionID
	b.callMethod("Runtime.enable", nil)
	b.callMethod("Log.enable", nil)
	b.callMethod("Page.navigate", map[string]any{"url": url})
	return b
}

// methodResult has the result fields of all methods in use.
type methodResult struct {
	TargetID, SessionID string
	Data                []byte
	Result              struct{ Value any }
}

func (b *browser) callMethod(method string, parameters map[string]any) methodResult {
	c := b.cluster
	c.t.Helper()
	b.lastID++
	encoded, err := json.Marshal(struct {
		ID         int            `json:"id"`
		SessionID  string         `json:"sessionId,omitempty"`
		Method     string         `json:"method"`
		Parameters map[string]any `json:"params,omitempty"`
	}{b.lastID, b.sessionID, method, parameters})
	c.requireSuccess(err)
	_, err = b.commands.Write(append(encoded, 0))
	c.requireSuccess(err)
	for {
		text, err := b.messages.ReadBytes(0)
		c.requireSuccess(err)
		var message struct {
			ID     int
			Method string
			Result methodResult
			Error  any
		}
		c.requireSuccess(json.Unmarshal(text[:len(text)-1], &message))
		switch {
		case message.Error != nil:
			c.t.Fatalf("%s failed: %v", method, message.Error)
		case message.ID == b.lastID:
			return message.Result
		case message.Method == "Runtime.exceptionThrown", message.Method == "Log.entryAdded":
			b.errors = append(b.errors, string(text))
		}
	}
}

// evaluateScript returns the value of a JavaScript expression, or nil if it throws.
func (b *browser) evaluateScript(expression string) any {
	b.cluster.t.Helper()
	return b.callMethod("Runtime.evaluate", map[string]any{"expression": expression, "returnByValue": true}).Result.Value
}

// dispatchMouseEvent sends an event of the DevTools protocol to the center of the first element that matches selector.
func (b *browser) dispatchMouseEvent(eventType, selector string) {
	b.cluster.t.Helper()
	center, isFound := b.evaluateScript(fmt.Sprintf(`{
		const element = document.querySelector(%q);
		element.scrollIntoView({ block: "nearest" });
		const bounds = element.getBoundingClientRect();
		[bounds.x + bounds.width / 2, bounds.y + bounds.height / 2];
	}`, selector)).([]any)
	if !isFound {
		b.cluster.t.Fatalf("no element matches %s", selector)
	}
	parameters := map[string]any{"type": eventType, "x": center[0], "y": center[1]}
	if eventType != "mouseMoved" {
		parameters["button"], parameters["clickCount"] = "left", 1
	}
	b.callMethod("Input.dispatchMouseEvent", parameters)
}

// clickElement calls whilePressed, unless it is nil, before it releases the button.
func (b *browser) clickElement(selector string, whilePressed func()) {
	b.cluster.t.Helper()
	if b.dispatchMouseEvent("mousePressed", selector); whilePressed != nil {
		whilePressed()
	}
	b.dispatchMouseEvent("mouseReleased", selector)
}

func (b *browser) saveScreenshot(name string) {
	b.cluster.t.Helper()
	screenshot := b.callMethod("Page.captureScreenshot", map[string]any{"captureBeyondViewport": true}).Data
	b.cluster.requireSuccess(os.WriteFile(filepath.Join(b.cluster.t.ArtifactDir(), name), screenshot, 0o644))
}
