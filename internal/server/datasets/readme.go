package datasets

import (
	"html/template"
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"
	"github.com/yuin/goldmark/util"
)

// getMarkdown returns a converter without the parsers of raw HTML, which therefore stays text.
var getMarkdown = sync.OnceValue(func() goldmark.Markdown {
	isHTMLParser := func(candidate util.PrioritizedValue) bool {
		return candidate.Value == parser.NewHTMLBlockParser() || candidate.Value == parser.NewRawHTMLParser()
	}
	return goldmark.New(goldmark.WithParser(parser.NewParser(
		parser.WithBlockParsers(slices.DeleteFunc(parser.DefaultBlockParsers(), isHTMLParser)...),
		parser.WithInlineParsers(slices.DeleteFunc(parser.DefaultInlineParsers(), isHTMLParser)...),
		parser.WithParagraphTransformers(parser.DefaultParagraphTransformers()...),
	)), goldmark.WithExtensions(extension.NewTable(extension.WithTableCellAlignMethod(extension.TableCellAlignAttribute)), extension.Strikethrough, extension.Linkify))
})

// renderReadme returns a README as HTML. Its relative links start with filesLink, and its images become links.
func renderReadme(name, content, filesLink string) template.HTML {
	if strings.HasSuffix(name, ".md") && isCheapToParse(content) {
		source := []byte(content)
		document := getMarkdown().Parser().Parse(text.NewReader(source))
		var nodes []ast.Node
		_ = ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) { // The function returns no error.
			if !isEntering {
				nodes = append(nodes, node)
			}
			return ast.WalkContinue, nil
		})
		headingCounts := map[string]int{}
		for _, node := range nodes {
			if heading, isHeading := node.(*ast.Heading); isHeading {
				heading.SetAttributeString("id", formatHeadingID(string(heading.Lines().Value(source)), headingCounts))
			}
			rewriteNode(node, source, filesLink)
		}
		var output boundedBuilder
		if getMarkdown().Renderer().Render(&output, source, document) == nil {
			return template.HTML(output.text.String())
		}
	}
	return template.HTML("<pre>" + template.HTMLEscapeString(content) + "</pre>")
}

// fragmentPrefix keeps the IDs of a README apart from those of the page.
const fragmentPrefix = "readme-"

// formatHeadingID returns the anchor that GitHub gives a heading, after fragmentPrefix. counts has the earlier headings.
func formatHeadingID(title string, counts map[string]int) string {
	id := strings.Map(func(character rune) rune {
		switch {
		case character == ' ':
			return '-'
		case character == '-', character == '_', unicode.In(character, unicode.Letter, unicode.Number, unicode.Mark):
			return unicode.ToLower(character)
		}
		return -1
	}, title)
	if counts[id]++; counts[id] > 1 {
		id += "-" + strconv.Itoa(counts[id]-1)
	}
	return fragmentPrefix + id
}

// isCheapToParse bounds the parser's quadratic costs: each link may scan the rest of its line, a table pads each row,
// each line and each marker visits every open list, and each emphasis mark or bracket may visit the earlier ones of its paragraph.
func isCheapToParse(content string) bool {
	const maxScannedBytes, maxCellCount, maxListVisitCount, maxMarkVisitCount = 8 << 20, 100_000, 1_000_000, 8_000_000
	var scannedBytes, columnCount, lineCount, depth, markerVisitCount, markCount, markVisitCount int
	for line := range strings.Lines(content) {
		scannedBytes += strings.Count(line, "](") * len(line)
		columnCount, lineCount = max(columnCount, strings.Count(line, "|")), lineCount+1
		prefix := line[:len(line)-len(strings.TrimLeft(line, " \t>-+*.)0123456789"))]
		depth, markerVisitCount = max(depth, len(prefix)), markerVisitCount+countMarkers(prefix)*len(line)
		if strings.Trim(line, " \t\r\n") == "" {
			markCount = 0
		}
		for _, character := range line {
			if strings.ContainsRune("*_~[", character) {
				markCount, markVisitCount = markCount+1, markVisitCount+markCount
			}
		}
	}
	return scannedBytes <= maxScannedBytes && columnCount*lineCount <= maxCellCount && depth*lineCount+markerVisitCount <= maxListVisitCount && markVisitCount <= maxMarkVisitCount
}

// countMarkers returns how many lists and quotations prefix can open, beyond the few of an ordinary line.
func countMarkers(prefix string) int {
	const ordinaryCount = 8
	count := strings.Count(prefix, ">")
	for field := range strings.FieldsSeq(prefix) {
		if strings.ContainsAny(field[len(field)-1:], "-+*.)") {
			count++
		}
	}
	return max(count-ordinaryCount, 0)
}

// maxRenderedBytes bounds a rendered README, in which each reference repeats its link.
const maxRenderedBytes = 1 << 20

type boundedBuilder struct{ text strings.Builder }

func (b *boundedBuilder) Write(data []byte) (int, error) {
	if b.text.Len()+len(data) > maxRenderedBytes {
		return 0, io.ErrShortWrite
	}
	return b.text.Write(data)
}

func rewriteNode(node ast.Node, source []byte, filesLink string) {
	parent := node.Parent()
	switch node := node.(type) {
	case *ast.Heading:
		node.Level = min(node.Level+2, 6) // The page has levels 1 and 2.
	case *ast.AutoLink:
		if node.SetAttributeString("rel", "nofollow"); resolveLink(node.URL(source), filesLink) == nil {
			parent.ReplaceChild(parent, node, ast.NewString(node.Label(source)))
		}
	case *ast.Link:
		node.SetAttributeString("rel", "nofollow")
		node.Destination = resolveLink(node.Destination, filesLink)
	case *ast.Image:
		if !node.HasChildren() {
			node.AppendChild(node, ast.NewString([]byte("image")))
		}
		var replacement ast.Node = ast.NewEmphasis(1)
		if parent.Kind() != ast.KindLink {
			link := ast.NewLink()
			link.Destination, replacement = node.Destination, link
			rewriteNode(link, source, filesLink)
		}
		for node.HasChildren() {
			replacement.AppendChild(replacement, node.FirstChild())
		}
		parent.ReplaceChild(parent, node, replacement)
	}
}

// resolveLink returns nil for a scheme that could run a script or a program, and for a relative link if filesLink is "".
func resolveLink(destination []byte, filesLink string) []byte {
	target := string(util.URLEscape(destination, true))
	switch parsed, err := url.Parse(target); {
	case err != nil || !slices.Contains([]string{"", "http", "https", "ftp", "mailto"}, parsed.Scheme):
		return nil
	case len(destination) > 1 && destination[0] == '#':
		return []byte("#" + fragmentPrefix + strings.ToLower(string(destination[1:])))
	case parsed.Scheme != "" || parsed.Host != "" || parsed.Path == "":
		return destination
	case filesLink == "":
		return nil
	}
	return []byte(filesLink + strings.TrimPrefix(string(destination), "/"))
}
