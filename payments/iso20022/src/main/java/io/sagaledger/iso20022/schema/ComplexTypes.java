package io.sagaledger.iso20022.schema;

import io.sagaledger.iso20022.schema.ElementType.Child;
import io.sagaledger.iso20022.schema.ElementType.Complex;
import java.util.List;

/** Factories for {@link Complex} types, and the types that several parts of a credit transfer share. */
final class ComplexTypes {
    static final ElementType TEXT_16 = SimpleTypes.createText(16);
    static final ElementType TEXT_35 = SimpleTypes.TEXT_35;
    static final ElementType TEXT_70 = SimpleTypes.createText(70);
    static final ElementType TEXT_140 = SimpleTypes.createText(140);
    static final ElementType TEXT_2048 = SimpleTypes.createText(2048);
    static final ElementType CODE_OR_PROPRIETARY = createCodeChoice(SimpleTypes.EXTERNAL_CODE);

    private ComplexTypes() {}

    static Complex sequence(Child... children) {
        return new Complex(false, List.of(children));
    }

    static Complex choice(Child... children) {
        return new Complex(true, List.of(children));
    }

    static Child required(String name, ElementType type) {
        return new Child(name, type, true, 1);
    }

    static Child optional(String name, ElementType type) {
        return new Child(name, type, false, 1);
    }

    static Child repeated(String name, ElementType type) {
        return repeated(name, type, ElementType.UNBOUNDED);
    }

    static Child repeated(String name, ElementType type, int maxCount) {
        return new Child(name, type, false, maxCount);
    }

    static Complex createCodeChoice(ElementType codeType) {
        return choice(optional("Cd", codeType), optional("Prtry", TEXT_35));
    }

    static Complex createIssuedCode(ElementType codeType) {
        return sequence(required("CdOrPrtry", createCodeChoice(codeType)), optional("Issr", TEXT_35));
    }
}
