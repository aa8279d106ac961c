const SAMPLE_COUNT = 120;
const LABEL_WIDTH = 52;
const MARGIN = 8;
const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });

/** A line plot of the latest samples, from zero to a round maximum. */
export class Plot {
  #canvas;
  #samples = [];

  constructor(canvas) {
    this.#canvas = canvas;
  }

  addSample(value) {
    this.#samples = [...this.#samples.slice(1 - SAMPLE_COUNT), value];
    this.#draw();
  }

  #draw() {
    const canvas = this.#canvas;
    const { clientWidth: width, clientHeight: height } = canvas;
    Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
    const context = canvas.getContext("2d");
    const style = getComputedStyle(canvas);
    const maximum = roundUp(Math.max(1, ...this.#samples));
    const computeY = (value) => height - MARGIN - (value / maximum) * (height - 2 * MARGIN);
    context.scale(devicePixelRatio, devicePixelRatio);
    Object.assign(context, { font: "12px system-ui", textAlign: "right", textBaseline: "middle" });
    for (const value of [0, maximum / 2, maximum]) {
      context.fillStyle = style.borderColor;
      context.fillRect(LABEL_WIDTH, Math.round(computeY(value)), width, 1);
      context.fillStyle = style.caretColor;
      context.fillText(COMPACT_FORMAT.format(value), LABEL_WIDTH - MARGIN, computeY(value));
    }
    const step = (width - LABEL_WIDTH) / (SAMPLE_COUNT - 1);
    context.beginPath();
    this.#samples.forEach((value, index) => context.lineTo(width - (this.#samples.length - 1 - index) * step, computeY(value)));
    Object.assign(context, { strokeStyle: style.color, lineWidth: 2, lineJoin: "round" });
    context.stroke();
  }
}

function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 5, 10].map((factor) => factor * magnitude).find((candidate) => candidate >= value);
}
