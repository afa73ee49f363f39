/** Splits the text of a server-sent event stream into events. It keeps only the unfinished line and event. */
export class EventParser {
  #unfinishedLine = "";
  #name = "";
  #dataLines: string[] = [];

  get bufferedLength(): number {
    return this.#dataLines.reduce((sum, line) => sum + line.length + 1, this.#unfinishedLine.length);
  }

  /** Returns the events that `text` completes. */
  parseText(text: string): { name: string; data: string }[] {
    const lines = (this.#unfinishedLine + text).split(/\r?\n/);
    this.#unfinishedLine = lines.pop() ?? "";
    const events = [];
    for (const line of lines) {
      const [, field, value = ""] = /^(\w*):? ?(.*)$/s.exec(line) ?? [];
      if (field === "event") this.#name = value;
      if (field === "data") this.#dataLines.push(value);
      if (line !== "") continue;
      if (this.#dataLines.length > 0) events.push({ name: this.#name, data: this.#dataLines.join("\n") });
      [this.#name, this.#dataLines] = ["", []];
    }
    return events;
  }
}
