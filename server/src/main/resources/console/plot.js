const WINDOW_MILLIS = 120_000;
/** Samples further apart are not joined, because nothing is known about the time between them. */
const MAX_SAMPLE_INTERVAL_MILLIS = 3000;
const LABEL_WIDTH = 72;
const LABEL_HEIGHT = 22;
const MARGIN = 8;
const TIME_FORMAT = new Intl.DateTimeFormat("en", { timeStyle: "medium", hourCycle: "h23" });

/** A line plot of the last two minutes, from zero to a round maximum. */
export class Plot {
  #canvas;
  #formatValue;
  #samples = [];

  constructor(canvas, formatValue) {
    this.#canvas = canvas;
    this.#formatValue = formatValue;
  }

  /** A value of null is unknown, and leaves a gap. */
  addSample(value) {
    const timeMillis = Date.now();
    const previous = this.#samples.at(-1);
    const startsLine = !previous || previous.value === null || timeMillis - previous.timeMillis > MAX_SAMPLE_INTERVAL_MILLIS;
    this.#samples = [...this.#samples.filter((sample) => sample.timeMillis > timeMillis - WINDOW_MILLIS), { timeMillis, value, startsLine }];
    this.#drawSamples(timeMillis);
  }

  #drawSamples(endMillis) {
    const canvas = this.#canvas;
    const { clientWidth: width, clientHeight: height } = canvas;
    Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
    const context = canvas.getContext("2d");
    const style = getComputedStyle(canvas);
    const samples = this.#samples.filter((sample) => sample.value !== null);
    const maximum = roundUp(Math.max(1, ...samples.map((sample) => sample.value)));
    const computeX = (timeMillis) => width - ((endMillis - timeMillis) / WINDOW_MILLIS) * (width - LABEL_WIDTH);
    const computeY = (value) => height - LABEL_HEIGHT - (value / maximum) * (height - LABEL_HEIGHT - MARGIN);
    context.scale(devicePixelRatio, devicePixelRatio);
    Object.assign(context, { font: "12px system-ui", textAlign: "right", textBaseline: "middle" });
    for (const value of [0, maximum / 2, maximum]) {
      context.fillStyle = style.borderColor;
      context.fillRect(LABEL_WIDTH, Math.round(computeY(value)), width, 1);
      context.fillStyle = style.caretColor;
      context.fillText(this.#formatValue(value), LABEL_WIDTH - MARGIN, computeY(value));
    }
    ["right", "center", "left"].forEach((textAlign, index) => {
      const timeMillis = endMillis - (index * WINDOW_MILLIS) / 2;
      Object.assign(context, { textAlign }).fillText(TIME_FORMAT.format(timeMillis), computeX(timeMillis), height - MARGIN);
    });
    context.beginPath();
    for (const { timeMillis, value, startsLine } of samples) {
      if (startsLine) context.moveTo(computeX(timeMillis) - 1, computeY(value));
      context.lineTo(computeX(timeMillis), computeY(value));
    }
    Object.assign(context, { strokeStyle: style.color, lineWidth: 2, lineJoin: "round" });
    context.stroke();
    const hasGaps = this.#samples.at(-1).value === null || samples.slice(1).some((sample) => sample.startsLine);
    canvas.ariaLabel = `Plot of ${samples.length} samples up to ${this.#formatValue(maximum)}, from ${TIME_FORMAT.format(endMillis - WINDOW_MILLIS)} to ${TIME_FORMAT.format(endMillis)}${hasGaps ? ", with gaps" : ""}`;
  }
}

function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 5, 10].map((factor) => factor * magnitude).find((candidate) => candidate >= value);
}
