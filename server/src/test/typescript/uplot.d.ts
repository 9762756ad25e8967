// The node serves uPlot from its webjar as ./uplot.js; the types come from the npm package of the same version.
export { default } from "uplot";
