// Every value reaches the page through textContent, so names and values can never become markup.

export function createElement(tagName, text = "", className = "") {
  return Object.assign(document.createElement(tagName), { textContent: text, className });
}

/** Creates a button that runs an asynchronous action once. Rows move under a pointer or a finger, so question names the action's target. */
export function createActionButton(label, question, action) {
  const button = createElement("button", label);
  button.onclick = ({ currentTarget }) => {
    if (!confirm(question)) return;
    currentTarget.disabled = true;
    action().catch((error) => {
      currentTarget.disabled = false;
      alert(error.message);
    });
  };
  return button;
}

/**
 * Gives parent the content of children, but keeps the existing nodes, and with them the scroll position, focus and
 * selection of unchanged text. An element with data-key keeps its index among its siblings, and new ones are appended.
 */
export function updateChildren(parent, children) {
  const getKey = (node, index) => node.dataset?.key ?? `${index} ${node.nodeName}`;
  const oldNodes = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  children.forEach((child, index) => {
    const oldNode = oldNodes.get(getKey(child, index));
    oldNodes.delete(getKey(child, index));
    if (!oldNode) {
      parent.append(child);
    } else if (oldNode instanceof Element) {
      if (oldNode.className === "ended") oldNode.disabled = false;
      oldNode.className = child.className;
      updateChildren(oldNode, [...child.childNodes]);
    } else if (oldNode.data !== child.data) {
      oldNode.data = child.data;
    }
  });
  // Removing a row would move another row's button under the pointer.
  const keepsRows = parent.matches("tbody:hover") && children.some((child) => child.dataset?.key);
  oldNodes.forEach((node) => {
    const button = keepsRows && node.querySelector("button");
    if (button) {
      Object.assign(button, { disabled: true, textContent: "Ended", className: "ended" });
      node.className = "note";
    } else {
      node.remove();
    }
  });
}
