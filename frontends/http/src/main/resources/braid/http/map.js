// One table's map. The idle cells are drawn once; after that, a frame costs only the cells that glow.

const IDLE = [27, 37, 57];
const RAMP = [[47, 127, 224], [61, 219, 180], [255, 214, 102], [255, 250, 240]]; // 1, 10, 100 and 1,000 a second
const AREA = 470_000; // CSS pixels for all the tables together
const FADE_MS = 700;

function colourOf(rate) {
  const at = Math.min(Math.log10(rate), RAMP.length - 1.001);
  const low = Math.floor(at);
  return RAMP[low].map((part, i) => part + (RAMP[low + 1][i] - part) * (at - low));
}

/** Returns the side of a cell in the screen's own pixels, so that every cell is equally sharp. */
export function pitchFor(cells) {
  const side = Math.min(28, Math.sqrt(AREA / Math.max(1, cells)));
  return Math.max(1, Math.round(side * devicePixelRatio));
}

export class PartitionMap {
  canvas = document.createElement("canvas");
  #rates = new Map();
  #glowing = new Map(); // By cell: its colour, and how far it has come up, from 0 to 1.
  #drawnAt = 0;
  #animating = false;

  constructor(cells, pitch, width) {
    this.cells = cells;
    this.pitch = pitch;
    this.side = pitch < 3 ? pitch : pitch - Math.ceil(pitch / 8);
    this.columns = Math.max(1, Math.floor(width * devicePixelRatio / pitch));
    this.canvas.width = this.columns * pitch;
    this.canvas.height = Math.ceil(cells / this.columns) * pitch;
    this.canvas.style.width = this.canvas.width / devicePixelRatio + "px";
    this.image = new ImageData(this.canvas.width, this.canvas.height);
    this.pixels = new Uint32Array(this.image.data.buffer);
    for (let cell = 0; cell < cells; cell++) this.#paint(cell, IDLE, 0);
  }

  show(cells, rates) {
    this.#rates = new Map(cells.map((cell, i) => [cell, rates[i]]));
    for (const [cell, rate] of this.#rates) {
      this.#glowing.set(cell, {colour: colourOf(rate), level: this.#glowing.get(cell)?.level ?? 0});
    }
    if (!this.#animating) {
      this.#drawnAt = performance.now();
      this.#draw();
    }
  }

  /** Returns the cell under the pointer and its rate, or null beyond the last cell. */
  at(event) {
    const [x, y] = [event.offsetX, event.offsetY].map((offset) => Math.floor(offset * devicePixelRatio / this.pitch));
    const cell = y * this.columns + x;
    return cell < this.cells ? {cell, rate: this.#rates.get(cell) ?? 0} : null;
  }

  #draw() {
    const now = performance.now();
    const step = matchMedia("(prefers-reduced-motion)").matches ? 1 : (now - this.#drawnAt) / FADE_MS;
    this.#drawnAt = now;
    this.#animating = false;
    for (const [cell, glow] of this.#glowing) {
      const goal = this.#rates.has(cell) ? 1 : 0;
      glow.level = goal ? Math.min(1, glow.level + 3 * step) : Math.max(0, glow.level - step);
      this.#paint(cell, glow.colour, glow.level);
      if (glow.level !== goal) this.#animating = true;
      else if (!goal) this.#glowing.delete(cell);
    }
    this.canvas.getContext("2d").putImageData(this.image, 0, 0);
    if (this.#animating) requestAnimationFrame(() => this.#draw());
  }

  #paint(cell, colour, level) {
    const mix = (i) => IDLE[i] + (colour[i] - IDLE[i]) * level;
    this.#fill(cell, 0, this.pitch);
    // A small cell takes its gap too while it is lit, or it would be hard to see.
    this.#fill(cell, 255 << 24 | mix(2) << 16 | mix(1) << 8 | mix(0), level > 0.3 && this.pitch < 5 ? this.pitch : this.side);
  }

  #fill(cell, pixel, side) {
    const corner = (Math.floor(cell / this.columns) * this.image.width + cell % this.columns) * this.pitch;
    for (let row = 0; row < side; row++) {
      const start = corner + row * this.image.width;
      this.pixels.fill(pixel, start, start + side);
    }
  }
}
